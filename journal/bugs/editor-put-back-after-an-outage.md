# "Put my version back" doubled a saved sentence after an outage

Found by a tester of the editor. Two machines saved a sentence and went down, and only the third came up. The banner spoke of a restore, and its button typed the sentence again.

**Cause.** The banner took a peer that lacks a version for a cluster that has lost it, although the page knew that two machines were only silent.

**Fix.** While two of the document's machines are out of reach, the banner names them and offers only the download. Once one is heard, or they are removed, it offers the rest.

**Test.** "a version is not offered to be put back while…" in `web/tests/restoring.test.ts`.

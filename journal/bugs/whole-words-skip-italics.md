# "Whole words" skipped italic words

**Found by** a tester of the clients. Replace all of `Buyer` with "whole words" left `_Buyer_`, and did not count it.
The reverse was wrong too: `**Buyer**s` was taken for the whole word.

**Cause.** The panel used CodeMirror's test, for which `_` is a letter and `*` ends a word.

**Fix.** `isInsideWord` in `web/src/editor/reading.ts` looks past emphasis and links on both sides. It is the query's `test`, so
it also holds for patterns. A blank to fill in ends a word, and so does a star without a partner.

**Tests.** "whole words are those that a reader sees" in `web/tests/finding.test.ts`, and all pairs of styles in `reading.test.ts`.

**Cost.** None in format or protocol.

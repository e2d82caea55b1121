# Taking back a paste deleted its sentence, if the paste had been written again

Fixed. A tester of the engine found it.

**How it showed.** A sentence was cut and pasted in a copy of a keyed edit that was then withdrawn. A revert of only the paste took the sentence from both places.

**Cause.** A paste restates its cut, and that lasts under a revert. But the revert holds the paste's new form by a tie, which withdraws it. So the cut acted again.

**Fix.** A revert's tie also withdraws what its stand-ins restate (`View::untied`). A Ctrl-Z's tie does not, since there the cut must come back.

**Test.** `taking_back_a_paste_that_was_written_again_returns_its_sentence`.

**Cost.** Such a tie names more operations. No format changes.

# A half-typed word stays, unmarked

Fixed, in that the word is now marked `merged`. It still shows half-typed, as a word that a race forms may.

**How it showed.** `SEED=102 FAULTS=0 DISKS=1 MIXED=4` of `random_faults` ended with `kojudi` for `kojudix` in one document of 54, and `fel` for `felodex` in another. Neither was marked.

**Cause.** A colleague pasted over the line from a version that had `kojudi`, as the last letter was being typed, and so supplied the typist's words there. The typist then
took the word back with Ctrl-Z, which has no report. The search for formed words leaves out withdrawn edits, so it took the burst of keys to end at the last letter that shows.
`fel` was not traced. A paste that arrives after the Ctrl-Z gives just that: the word goes whole, and part of it comes back.

**Fix.** Where letters show although their writer is withdrawn, its withdrawn keys count as part of the burst (`review/formed.rs`).

**Not done.** Completing the word. A repair could do that only where the Ctrl-Z has seen the paste.

**Test.** `a_word_that_a_paste_holds_half_typed_is_marked_when_the_rest_goes`, by Ctrl-Z and by a revert, with the paste seen and unseen.

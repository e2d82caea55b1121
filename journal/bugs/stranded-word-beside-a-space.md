# A stranded word was in no report

Found by the generated drafting, seed 9002945.

**How it showed.** A revert removed a whole line and left a colleague's `76.4% scope` alone in it. The report did not list those words.

**Cause.** Words are stranded if the text on both sides has gone. On one side the search ended at a space of the same colleague, which the revert had restored.

**Fix.** The search passes over others' white space. Only reports change.

**Test.** `a_restored_space_does_not_keep_a_stranded_word_out_of_the_report` in `retract-traffic/tests/stranded.rs`.

**Still open,** seed 9004348: a word beside one of the run's that is kept counts as having a place, and is not listed. The kept word is. No fix was tried: `a_stranded_word_beside_a_kept_one_is_reported`.

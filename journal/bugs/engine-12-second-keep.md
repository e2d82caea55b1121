# engine-12: a revert of one edit in a kept passage took back the rest of it

**Cause.** A revert released every standing `keep` that overlapped its edits, whole.

**Fix.** It releases that `keep`, and spares anew the edits that it did not select, for as long as both reverts stand (`View::sparing_the_rest`).

**Tests.** `restoring::a_revert_of_one_edit_of_a_kept_passage_leaves_the_others_kept` and `engine_second_keep_changes_text.py`.

**Second try.** Only its script was run again, on a release build. It passes.

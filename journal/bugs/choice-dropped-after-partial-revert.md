# A previewed choice was dropped in silence after a colleague took back its passage

Fixed. A tester of the engine found it.

**How it showed.** Ada previewed a run's revert with `original`. Ben took back just that passage. Her choice then had no effect, and her reply had neither `moved` nor `outvoted`.

**Cause.** `Document::overtaken` spoke only of a revert that found all its edits taken back.

**Fix.** It also lists the passages that others took back since `previewed`. The place can still be settled with `restore`.

**Tests.** `a_choice_is_told_that_its_passage_was_taken_back_after_the_preview`, `revert_choice_dropped_after_partial_revert.py`.

**Cost.** The reply to such a revert reads the run's redline.

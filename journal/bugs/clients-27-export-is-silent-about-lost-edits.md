# clients-27

**Found** by the tester of the clients. A Word export said nothing of lost edits.

**Cause.** Only reads reported `lost_changes`.

**Fix.** The export warns, as `out_of_touch`, a kind that released clients know.

**Test.** `tests/bugs/word_export_is_silent_about_lost_edits.py`

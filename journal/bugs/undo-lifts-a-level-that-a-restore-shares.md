# An undo lifted what a restore or another revert held

- **Found by** the tester of the core.
- **Showed:** after a restore, the undo of an older span's revert brought back words that someone else had taken back. The undo of a redone restore lifted a colleague's revert of a passage. The undo of a sparing take-back brought back what its agent had withdrawn.
- **Cause:** steps that name the very same edits share one level, so that two equal reverts are one. A restore or a take-back could name a span's edits by chance.
- **Fix:** a restore also names each run's opening, which no span does, and is no twin of one. A take-back only holds what is left of a run if a revert has just that, as it does for whole runs.
- **Test:** `core_undo_that_races_a_restore_revives_withdrawn_words.py`, `core_undo_of_a_redone_restore_lifts_a_colleagues_revert.py` and `core_undo_of_a_sparing_take_back_revives_withdrawn_words.py`
- **Cost:** a few bytes for each run that a restore takes in part.

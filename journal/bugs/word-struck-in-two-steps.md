# A word that is struck in two steps is in no redline

- **Found by** the tester of the fixes to Word views. It is open.
- **Showed:** `not` is deleted, and `~~not~~` is written in its place. The run has no passage, and a party's redline tracks nothing.
- **Cause:** passages and redlines compare letters, not their looks. The refusal of a change of signs alone sees one edit.
- **Fix:** none was tried. Passages and the export would both have to compare formats.
- **Test:** `word_word_struck_in_two_steps_is_in_no_redline.py`, which is expected to fail.

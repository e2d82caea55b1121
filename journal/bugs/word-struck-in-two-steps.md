# A word that was struck in two steps was in no redline

- **Found by** the tester of the fixes to Word views. `not` is deleted, and `~~not~~` is written in its place. The run had no passage, its receipt said `changed: false`, and a redline tracked nothing.
- **Cause.** All three compared letters, not their looks.
- **Fix.** A redline leaves out retyped letters only if they are struck, hidden, raised and lowered as before. A passage that reads as it did is listed if its words do not simply take the format of those that they replace,
  and a change that names models has changed something. The engine does not know formats, so that passage shows the same letters twice, and is no longer listed once it is taken back.
- **Test.** `word_word_struck_in_two_steps_is_in_no_redline.py`, which now also demands the passage and the receipt.

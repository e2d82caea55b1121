# An undo said `changed: true` and changed nothing

- **Found by** the tester of the core.
- **Showed:** the undo of a revert whose word someone had overwritten, and a redo without a key of a restore that stood.
- **Cause:** a shortcut took any place that grew or shrank for a change, although a space can go in one place and come in the next. The idle redo answered with the receipt of the last step.
- **Fix:** the shortcut looks at the length of the whole text, and an idle call says `changed: false`.
- **Test:** `reviewing_undo_says_changed_and_changes_nothing.py`
- **Cost:** a revert that leaves the text just as long works out its effect.

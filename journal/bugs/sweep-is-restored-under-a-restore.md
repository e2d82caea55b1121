# A sweep says `restored` while a restore holds its run

- **Found by** the tester of the core, as a lead beside core-13.
- **Showed:** after the restore of a version from before the swept run, the sweep read `restored`, and its undo was `complete`. The run stayed away.
- **Cause:** a restore cancels the sweep's revert and holds the same edits itself. It names no whole run, and the sweep looked only for reverts that do.
- **Fix:** such a document is `reverted`. Its undo is `failed` and names the restore, as for any later revert. A resume of an undone sweep makes that check too.
- **Test:** `sweep_is_restored_while_a_restore_holds_its_run.py`

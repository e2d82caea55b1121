# After the upgrade, a revert leaves an edit that ff5ea87e had merged with its retry (operator-7)

- **Found by** the tester of the operator's tools.
- **Showed:** the revert of the first try's run said `reverted`, and its words stayed.
- **Cause:** that release withdrew one copy, and followed each revert to the other. The withdrawal is stored, and the following was removed.
- **Fix:** a revert of a run also names the copies that show in place of its merged ones. No stored text changes.
- **Test:** `operate_upgrade_leaves_retried_edit_unreverted.py`
- **Cost:** that revert also lists the retry's run, and is not `whole`.

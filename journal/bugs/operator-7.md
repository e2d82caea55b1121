# An old peer's revert of a run left its restore

- **Found by** the tester of the operator's tools.
- **Cause.** e710879b does not know which restores belong to a run.
- **Fix.** An upgraded server cancels the restore, as it does one that the revert had not seen.
- **Test.** `upgrade_old_peer_reverts_no_restore.py`.

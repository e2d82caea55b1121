# Restoring a clean version brought a reverted run back

- **Found by** the tester of the core. The version had one copy of a retried revert, and the other arrived later.
- **Cause.** The restore cancelled the later copy, and a server took that for a decision against all copies.
- **Fix.** A restore that had seen a copy and left it decides nothing about copies.
- **Test.** `core_restore_cancels_a_retried_revert.py`.

# Undoing a take-back or a restore did not put back a retried revert

- **Found by** the tester of the core. The take-back had seen only one of the revert's two copies.
- **Cause.** The server's cancelling of the late copy read as a person's undo of the request.
- **Fix.** An undo that bears the signature of a take-back or a restore is no decision of its own.
- **Test.** `core_undo_does_not_put_back_a_retried_revert.py`.

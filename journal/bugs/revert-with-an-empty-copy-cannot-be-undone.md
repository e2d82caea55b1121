# A revert could not be undone if a retry of it had found nothing to take back

**Found by** a tester of the core. Release 099a588 did not have it.

**How it showed.** A keyed revert of an author reached a cut-off peer that lacked the author's run, and then a peer that took the run back. After the heal,
its undo got 404 on every peer.

**Cause.** The empty try stores its key in a change of attributes. That counted as a copy of the revert, and an undo lifts every copy.

**Fix.** Where any of a key's changes is a revert, only the reverts are its copies.

**Test.** `replica_revert_with_empty_copy_cannot_be_undone.py`, in both orders.

# A sweep said `complete` without a document that had just been shared with its caller

Found by a tester of the core.

**How it showed.** One home was cut off from the others while a document was shared with Bob. His sweep, and the undo of one, gave `complete` and an empty list.

**Cause.** A replica's 403 was taken to mean that the copy which listed the document was old. It can as well be the replica that is old.

**Fix.** Each step names the version that the listing copies held. A replica that would refuse catches up with that first (`Handle::open_as_of`). If it cannot, the document is `failed`, and a resumption does it.

**Test.** `sweep_drops_a_newly_shared_document.py`.

**Ruled out.** Listing again after a refusal: a copy that stays old would keep the sweep from ever being complete.

# One request that panics ends every replica

**How it showed.** engine-1's retyped letter panicked in the planning of an edit. The client sent its keyed request to the next replica, and
the next, and each ended. That panic is fixed, but any other in planning or review would have done the same.

**Cause.** Release builds aborted at every panic.

**Fix.** `contain` catches a panic in a request's work on one document, on the event loop or off it, and the request gets 500. If the work had
the document itself and not a copy, that is thrown away unseen and read from the log, as after a restart: open waits for `saved` get 503, the
changes still count as unsaved, and live sockets are told to connect again. A panic hook aborts at every other panic, as before.
The simulator fails a seed in which a panic was contained.

**Considered and dropped.** Rebuilding the document from its own history in memory needs no reload, but a draft writes into that history as it goes.

**Not covered.** A panic while a replica applies a change from another peer, or loads one, still ends it.

**Cost.** Release builds unwind, which makes the binary larger.

**Tests.** The three stories in `retract-sync/tests/stories/panics.rs`. No request is known that panics, so they plant one.

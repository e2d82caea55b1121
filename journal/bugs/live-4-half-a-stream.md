# A revert left half of a stream that had changed peers

Found by the tester of the live socket (live-4).

**How it showed.** An agent wrote `nine` on one peer, and `ty working` on another that was cut off. A previewed revert on the first was saved, and the heal gave `30 ty working days`.

**Cause.** The revert asks the peer that it knows as the writer's. Nothing on its side shows that the agent has moved.

**Fix.** Such a revert is followed by the attribute `stream/REVERT`. A server that then gets edits which go on with the stream, and had not seen the revert, takes them back with a companion (`streams/late.rs`).
It cancels a companion that the undo had not seen. Released peers read both as they read any revert.

**Test.** `live_revert_halves_a_stream_that_changed_peers.py`, which now demands the exact text, also after an undo and a redo.

**Cost.** One small change for each revert of an open stream, and a look-up for each of those when the document grows.

**Not chosen.** Asking every holder would refuse these reverts whenever one machine is dead.

**Left.** After an undo and a redo that both came before the rest, that stays and is marked.

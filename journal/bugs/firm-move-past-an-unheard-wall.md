# An owner moves a document from behind a wall that her office has not heard of

- **Found by** the engineer who built walls.
- **Showed:** the move stood after the heal, and she kept the document. So it did after her removal, disabling or revocation. A colleague's move could also take it to a matter of hers, and her grants stood too.
- **Cause:** a filing was judged only by the server that took it.
- **Fix:** a move records the cluster's time and the matters that it left. A server that finds it later than a wall files the document again. [The design](../matters-and-walls.md#a-move-that-raced-a-wall) has the options.
- **Test:** `stories/leaving.rs` in the simulator.

# A keyed sweep's retry on a cut-off server took back later work (core-1)

- **Found by** the tester of the core. 0.5.0 has it too.
- **Showed:** a sweep was complete, and the agent worked on. The retry reached a cut-off server that was no home of the record, and took that work back on every peer.
- **Cause:** the server made the record anew, found no sighting in it, and began the sweep a second time.
- **Fix:** if two holders of the record are silent, a keyed sweep first looks for its own reverts in the documents in reach. If it finds one, or the request has `Retract-Resent`, it gets 503 and `uncertain`.
  The clients send that header. It is no query parameter, since 0.5.0 refuses those on this route.
- **No fix is possible** for a retry without the header on a server that has no trace of the first try. It is the same as a first try there, which must work during a cut.
- **Tried in vain:** opening the record before the create. That held up every keyed sweep on a cut-off server for 10 s.
- **Tests:** `core_retried_sweep_takes_later_work.py`, `sweep_that_is_resent_begins_anew.py`
- **Cost:** such a sweep passes over its documents twice. A resent one waits for the heal, or for another peer, although its first try may never have arrived.

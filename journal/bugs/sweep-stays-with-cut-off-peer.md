# Sweeps, and look-ups of a place or a quote, stayed with a cut-off peer

Fixed. A tester of the clients found it.

**How it showed.** With a cut-off server first among three URLs, a sweep and each resume ended "on one machine only", and a dry run missed newer work. `settle` and `edit` denied a saved place and saved words.

**Cause.** Clients move on at a reply with `saved: false`, which a sweep's has only for each document. The two commands judged their read before any write.

**Fix.** Before a sweep's call, a client with several URLs asks its peer's health, and moves to one that can save if this one cannot. Sending the sweep to both would have left a stranded copy of each revert.
The commands look again on such a peer when they find nothing.

**Test.** `user_sweep_stays_with_cut_off_peer.py`.

**Cost.** One health call before each call of a sweep. A sweep that is sent before its peer has noticed the cut is incomplete, and its resume moves on.

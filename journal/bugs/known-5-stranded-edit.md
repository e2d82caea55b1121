# known-5: one lost disk gave a false Safe and a false `complete`

**How it showed.** A laptop saved an edit with one home and went offline, and that home lost its disk.

**Cause.** Status and sweeps asked only servers.

**Fix.** A loss is noted in the roster (see replica-2). A laptop with pins that has not had its copies confirmed since is awaited:
status and searches by author name it. The homes know only of pins, so any other peer's change, and a pin itself, now needs two
homes. A server's import is left at one, since every search asks that server. The judge's `is_stranded` is gone. It now lets a
read lack a laptop's edit only if the reply names that laptop and a server has lost data since.

**Test.** The stories in `losses.rs`, and `known_stranded_edit.py`.

**Tries.** Doubting every laptop, pinned or not, would need no second home, but a firm would never be Safe.

**Cost.** After any loss, Safe waits for every offline laptop that has a pin anywhere, also one whose documents that server never
held. A laptop beside a single server saves no unpinned or new document, and no new pin. The simulator's operator now gives up a
stopped, awaited laptop before it expects Safe. Left open at first: a disk
put back to a copy from the same run of its peer is in the same state as after a power cut.

The first version noted a lost disk at the next tick, and a sweep in that moment was still whole. The note now comes with the first roster
and makes a new ring, and a search during which a loss became known is asked again: `losses::no_search_is_whole_in_the_moment_…`.

**Second try.** A new disk that stored a roster by itself and was restarted before it met the others announced no loss. Another
disk in its entry now counts as one: `losses::a_new_disk_that_was_restarted_…`. The rest is in `known-5-losses-misjudged.md`.

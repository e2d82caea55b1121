# A laptop with a new credential and a new disk could keep the wrong ID, and leave its old one awaited

Found by the checker of the promises, in simulator seed 2614052949 at b563be2b.

**How it showed.** `status` listed the laptop twice. Its old ID kept the pins and stayed awaited while the laptop was online, so no sweep was `complete`.

**Wrong guess.** It was put down to the wait for a removed owner's laptop. Nobody had removed this owner.

**Cause.** An empty folder first goes by its credential's ID, and then takes the ID that it finds in its place. The laptop crashed between the two, after a server had listed the guess.
At its next start it found its credential's ID in the roster, and took that for its old self. Its new entry usually replaces that one first, but the servers had restarted too, and had missed it.

**Fix.** `settle_identity`. A laptop's entry that is still in its first life may be such a guess, so another entry in the same place comes first.

**Test.** `a_renewed_laptops_new_disk_finds_its_old_id_whenever_it_crashes`. The seed itself plays differently since laptops store their bound.

**Costs.** None known.

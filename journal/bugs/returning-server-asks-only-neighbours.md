# A server that returned to a large ring asked only its neighbours what was revoked

**Found by** simulator seed 2716417241 at `a619d386`.

**How it showed.** A server let in a revoked token 0.1 s after its restart, though one that knew of the revocation was in reach.

**Wrong guess.** The server that knew had a twin, which played no part.

**Cause.** On a ring of over 12 servers (2 in this seed) a server dials only its neighbours. A partition hid all of them, and left it with a server that was none. When the last dial had failed, it took itself for cut off.

**Fix.** A returning server that has heard from no neighbour dials up to 64 other servers, those of its office first, and waits for them as for neighbours.

**Cost.** If it is really cut off, its first requests wait for one more round of dials, 1.5 s at most if none is answered. It repeats those dials for 10 s. Smaller clusters and laptops do as before.

**Left.** It asks no further if a neighbour answers that has missed the revocation too, nor beyond those 64.

**Test.** `a_server_that_returns_to_a_large_ring_and_reaches_no_neighbour_asks_the_others_what_is_revoked`.

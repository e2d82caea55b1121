# A wrong clock saved a late grant or move, or undid an honest one

- **Found by** the engineer who built it, by reading, and then shown in the simulator.
- **Showed:** on a server that restarted while cut off, with a clock a minute slow, an ousted owner's move and grant stood. With a fast one, what she did before she left was undone.
- **Cause:** a revocation got a better date once the server knew the cluster's time, and a deed never did.
- **Fix:** a deed is [dated again](../matters-and-walls.md#what-a-deed-is-judged-by) too.
- **Test:** `a_slow_clock_on_a_restarted_server…` and `no_wrong_clock_on_a_restarted_server…`

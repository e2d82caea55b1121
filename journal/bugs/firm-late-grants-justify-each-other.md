# Two late grants justified each other

- **Found by** the engineer who built it, by reading, and then shown in the simulator.
- **Showed:** in a cut-off office a removed owner made a friend an owner, who gave `group:*` that role. Both grants stood, and so did her move.
- **Cause:** a deed was judged without its author's own later grants, but with everyone else's.
- **Fix:** no later grant counts, unless the deed names it as a ground.
- **Test:** `whom_a_late_grant_let_in_cannot_vouch_for_its_author`

# A second wall, or her own grant, clears what an ousted owner did in a cut-off office

- **Found by** the tester.
- **Showed:** her move, grants and edits stood if the admin sent the wall, disabling or removal again. They also stood if she gave `group:*` a role there.
- **Cause:** access was taken to end at the entry that stands, which a repeat replaces. Her late grant counted as a way in, and so justified itself, or moved the end to when it was undone.
- **Fix:** access ends at the start of the unbroken stretch without it. A grant is judged without its author's own grants from then on, and one that was found late gives nothing.
- **Test:** `firm_a_second_wall_clears_late_deeds.py`, `firm_removed_owner_grants_herself_back.py`, and `neither_a_repeat_of_her_ousting…` in the simulator.

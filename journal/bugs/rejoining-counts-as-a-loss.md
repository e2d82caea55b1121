# A drained machine that joins again counts as a lost disk (operate-4)

- **Found by** the tester of the operator's tools.
- **Showed:** offline laptops were awaited, and no sweep was complete.
- **Cause:** any earlier disk in its place counted as lost.
- **Fix:** one whose entry says that it left after a full drain does not, nor do that disk's older entries.
- **Test:** `operate_rejoining_counts_as_a_loss.py`

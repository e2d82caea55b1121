# After a new disk, a revert by clause takes half of a run's edits (operator-9)

- **Found by** the tester of the operator's tools.
- **Showed:** the revert got 200, and a saved edit in that clause stayed.
- **Cause:** one machine was allowed to be silent, although the edit's other copy had been lost.
- **Fix:** it may not be while it has yet to show its copies after a loss.
- **Test:** `operate_new_disk_halves_clause_revert.py`
- **Cost:** that revert waits for the silent machine or its drain. A whole run or named passages need neither.

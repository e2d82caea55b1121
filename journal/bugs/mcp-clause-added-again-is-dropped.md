# A clause that an agent added again was called a repeat

- **Found by** the tester of the clients.
- **Showed:** `add_clause`, a revert or deletion of that clause, and the same call gave `changed: true` and no clause.
- **Cause:** a call counted as undone only when all of it was, and its renumbering had stayed.
- **Fix:** the texts are also compared without their numbers, and after a partial revert too.
- **Test:** `mcp_clause_added_again_is_dropped.py`
- **Cost:** a repeat of such a call compares the texts twice.
- **Not done:** the tester's script wanted the clause back in the middle of the list. That list now skips a number, so the call gets the documented refusal. Filling the gap would give the new clause any citation of an older, struck one.

# A clause that an agent added again was called a repeat

- **Found by** the tester of the clients.
- **Showed:** `add_clause`, a revert or deletion of that clause, and the same call gave `changed: true` and no clause.
- **Cause:** a call counted as undone only when all of it was, and its renumbering had stayed.
- **Fix:** the texts are also compared without their numbers, and after a partial revert too.
- **Test:** `mcp_clause_added_again_is_dropped.py`
- **What the first fix broke:** the tester of the fixes found that a reviewer's revert of the rest counted as the agent's, and that amounts were masked like clause numbers. The text is now read at the change, less its author's own reverts, and numbers are masked only for a call that replaces no words. Tests: `mcp_repeat_overrides_a_reviewers_revert.py` and `mcp_repeat_with_renumber_overlooks_amounts.py`.
- **Cost:** a repeat of such a call compares the texts twice.
- **Not done:** the tester's script wanted the clause back in the middle of the list. That list now skips a number, so the call gets the documented refusal. Filling the gap would give the new clause any citation of an older, struck one.

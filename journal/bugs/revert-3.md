# revert-3: a revert turned `is not liable` into `is liable`

- **Found by** the tester of the main job.
- **It showed** when an agent added `responsible and not `, a lawyer struck `not responsible and `, and the agent was taken back.
- **Cause.** Her cut took the imported `not` and left the agent's. Nothing held that one.
- **Fix.** `rules/twins.rs`: a cut holds another run's words at its edge if they repeat the last of the older words in it. The same goes for
  words that a revert has brought back, against the undo. The state is judged and not the key, so a row of Backspaces ends alike.
- **Where the plan was changed.** If the run's original lies in the cut, a held twin would stand on its wrong side (`is liable not`). There the older words
  return with the original. A cut of a whole sentence or list item holds nothing, or each struck `The …` would leave the next sentence's `The`.
- **Tests.** `retract-text/src/tests/twins.rs`, with every equal place for the insertion and for the cut, and `revert_drops_a_not_that_nobody_struck.py`.
- **Cost.** The rules number is 5, so runs that are open at an upgrade end there. A deletion against another run's words reads its gap once more.
- **Tried and undone (reverts-1).** Holding words that repeat the cut's *first* ones. A tester of the fix showed that a struck `not refundable, ` then kept the `not` of
  the agent's `not transferable and ` (`revert_leaves_an_agents_not_on_other_words.py`). So a cut that only begins like the run's words holds nothing.
- **Not covered.** Two cuts that race and each take one of the equal words.

# The undo of a reverted join added an empty numbered clause

- **Found by** the tester of reverts. A lawyer had deleted the second of the two joined clauses meanwhile.
- **Cause.** The undo brought back the join's space. The repair took that for a paragraph's text, and kept a line end on each side of it.
- **Fix.** The repair reads spaces as part of the joint, and hides the one that a join wrote when it parts the lines again.
- **Test.** `revert_undo_of_a_join_adds_an_empty_clause.py`.

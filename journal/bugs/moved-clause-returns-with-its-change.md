# A moved clause returned with its change

Found with [generated runs and an oracle](reordered-clause-goes-back-in-part.md#generated-runs).

**How it showed.** A run changed a clause, or added a paragraph to it, and moved it to another section by quote. A revert of its old section answered 200 and put it back with the change still in it.

**Cause.** Written words count where they are, which is the new section. Only the move counts at both places.

**Fix.** `moved_out` finds the lines that a move took out of the clause, and the passages in them count as the clause's. One that also holds other words is refused with 409.

**Tests.** `review_clause_moved_by_quote_keeps_its_change.py`. Of 13,132 generated reverts on seeds that were not used for tuning, 188 went from wrong to right and 57 from refused to right. No other verdict changed.

**Failed try.** At first every new line went with the line before it. That removed new clauses that merely stood in a neighbour's moved text, and `taking_back_one_of_some_reordered_clauses_leaves_each_whole` failed.
Now only paragraphs do, and only after a line that left the clause. So a new sub-clause of a moved clause still returns with it, as it did before. `review_moved_clause_keeps_its_new_subclause.py` shows that, and is marked as open.

**Cost.** A sentence that was changed and moved into a new clause can be one passage with that clause. A revert of its old clause is then refused, where it used to leave the change.

Other tests have since [replaced](../scripts-that-cases-replaced.md) `review_clause_moved_by_quote_keeps_its_change.py`, `review_moved_clause_keeps_its_new_subclause.py`.

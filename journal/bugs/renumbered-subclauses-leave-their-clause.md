# Renumbered sub-clauses left their clause

Found with [generated runs and an oracle](reordered-clause-goes-back-in-part.md#generated-runs).

**How it showed.** A run renumbered `1.2`, `1.2.1` and `1.2.2`. A revert of the clause got `conflict` or `no_match`.

**Likely cause.** `mend_depths` nests a number only under a label that ends in a stop. So `1.1.1` went under `1.`, beside `1.1`.

**Test.** `review_renumbered_subclauses_leave_their_clause.py`, marked as open.

# Renumbered sub-clauses left their clause

Found with [generated runs and an oracle](reordered-clause-goes-back-in-part.md#generated-runs).

**How it showed.** A run renumbered `1.2`, `1.2.1` and `1.2.2`. A revert of the clause got `conflict` or `no_match`.

**Cause.** `mend_depths` nests a number only under a label that ends in a stop. So `1.1.1` went under `1.`, beside `1.1`.

**Test.** `review_renumbered_subclauses_leave_their_clause.py`, marked as open.

**Failed try.** Nesting under any label that a number extends by a stop and a digit passes the script. It was measured together with the first try for [moved clauses](moved-clause-returns-with-its-change.md).
Of 13,909 generated reverts, 146 refused ones became right, but 5 right ones became wrong, misplaced or refused, and 3 refused ones wrong or misplaced. The other fix accounts for some of each.
In one, a section's moved clause seems to have been judged out of place at its old spot, so only its neighbours' numbers went back.

**A narrower try** nests so only where just the last part of the outer number changed, as from `1.4` to `1.3`. It passes the script. Of 13,132 generated reverts on other seeds, 43 refused ones became right, and no other verdict changed.
The machine ran out of memory during the other tests, and no time was left to repeat them. So it is not in the code.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.

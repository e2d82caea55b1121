# A clause came back without the head of its table

**How it showed.** A whole text replaced a clause that had a table, and added a table elsewhere. Taking back the first clause restored its rows, but not its head.

**Cause.** The two tables had the same head, so the comparison took those lines for a move from one clause to the other.

**Fix.** A table's head is not moved on its own. It still moves with any other line beside it. A first try asked whether each row starts with a `|` token and also stays elsewhere, and failed its test.

**Test.** `the_head_that_tables_share_is_not_moved_from_one_that_goes_to_one_that_comes` in `retract-prose`.

**Still open.** `review_clause_loses_table_head.py` shows it on real peers, and is marked as expected to fail. For that text the comparison now gives two plain splices and no move,
so the head is tied later. The likely place is the policy, which takes a deletion and an insertion of the same lines in one run for a cut and a paste.

# A clause came back without the head of its table

**How it showed.** A whole text replaced a clause that had a table, and added a table elsewhere. Taking back the first clause restored its rows, but not its head.

**Cause.** The two tables had the same head, so the comparison took those lines for a move from one clause to the other.

**Fix.** A table's head is not moved on its own. It still moves with any other line beside it. A first try asked whether each row starts with a `|` token and also stays elsewhere, and failed its test.

**Test.** `the_head_that_tables_share_is_not_moved_from_one_that_goes_to_one_that_comes` in `retract-prose`.

**Second cause.** For the text of `review_clause_loses_table_head.py` the comparison then gave two plain splices. The policy matches an agent's deleted and inserted lines one by one,
and made a move of the head again. It also did so for the rule alone, or the titles alone. Of two deleted heads it took the older, whichever table was being written again.

**Second fix.** There too a head moves only with a line that it stood beside, and it is the head of that line's table. Both places ask `is_table_head`. The script has all four cases.

**Cost.** A head that moves with no other line is written anew, so what others type in it meanwhile does not travel. Other lines that two clauses share are still a move, as the rules say.

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.

# Taking back a clause leaves a table without its head

**Cause.** A whole text drops one table and adds another with the same head, so the comparison takes those lines for a move from one clause to the other. Release 099a588 does the same.

**Test.** `review_clause_loses_table_head.py`.

# A redline gave a deleted clause the name of another

Found by a tester of the clients, on two real contracts whose parts number afresh.

**How it showed.** A run deleted `PART A > 2` and edited `PART B > 2`. Both passages were in clause `2`, and a revert by that name left the deletion and took the other.

**Cause.** A deleted clause was named by its bare number, which the present text is asked for first.

**Fix.** It has its name in the outline with deleted text put back, such as `PART A > 2` or `2 #1`. If a present clause has that name too, ` (deleted)` follows, and a revert takes that form.

**Tests.** `the_name_that_a_redline_gives_a_deleted_clause_selects_that_one` and `review_deleted_clause_has_others_name.py`.

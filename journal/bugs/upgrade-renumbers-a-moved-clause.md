# The upgrade from f89a2b2c renumbered a Word contract

- **Found by** the tester of the new format level.
- **How it showed.** Under f89a2b2c a clause was moved to where one automatic list takes up the count of another. After a server's upgrade, that same version had `4. Fees.` there and `3. Fees.` on the others.
- **Cause.** 0.7.0 had a better rule for such a seam. But numbers are worked out on each read, so the rule also changed what stored moves meant.
- **Fix.** The rule was first taken out again, so a clause that was moved to such a seam doubled a number. Now a run's opening says whether its moves are read by the new rule, and only
  runs that begin at level 3 say so. Earlier moves keep their numbers.
- **Cost.** One more byte in the opening of a Word document's run, at level 3.
- **Tests.** `upgrade_renumbers_a_moved_word_clause.py`, `a_clause_that_moves_between_two_parts_of_one_count_doubles_no_number`.

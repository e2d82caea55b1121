# The upgrade from f89a2b2c renumbered a Word contract

- **Found by** the tester of the new format level.
- **How it showed.** Under f89a2b2c a clause was moved to where one automatic list takes up the count of another. After a server's upgrade, that same version had `4. Fees.` there and `3. Fees.` on the others.
- **Cause.** 0.7.0 had a better rule for such a seam. But numbers are worked out on each read, so the rule also changed what stored moves meant.
- **Fix.** The rule is taken out again, so a clause that is moved to such a seam doubles a number, as in f89a2b2c. An export to a party asks for `confirm` then. That bug is visible, and this one was not.
- **To bring it back,** a run's opening must say that its moves are read by the new rule, from level 3 on, and that must reach `Lists::list_at` for each move. The rule is `takes_up_a_count` in 186def96.
- **Tests.** `upgrade_renumbers_a_moved_word_clause.py`. `a_clause_that_moves_between_two_parts_of_one_count_doubles_no_number` is expected to fail.

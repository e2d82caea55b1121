# engine-8: equal lines in two runs were taken for a move

The first half of a move was looked for in all of an author's runs, so a revert of one run took back an edit of another. It is now looked for in the same run, or
if that is a person's automatic run, in their earlier automatic ones.

Test: `equal_lines_in_two_runs_of_an_agent_are_no_move` in `tests/pastes.rs`. The test of a move across two runs now opens automatic ones, and also requires that named runs give none. No cost.

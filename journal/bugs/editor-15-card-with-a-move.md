# editor-15: a choice's card differed from its result where the run had moved a sentence into the passage

**Cause.** Readings come from lenses, which say whether each character shows but not where.

**Fix.** Where one of the run's moves lies in the passage, `review/rehearsal.rs` supposes the decision on a copy of the checkout, and reads what is then between the passage's two neighbours.
The outcome of `keep` at a spot is read the same way.

**Tests.** `restoring::a_reading_leaves_out_a_sentence_that_the_run_moved_into_the_passage`, and seed 841 of `each_outcome_of_a_spot_is_what_settling_it_gives_in_tangled_stories`.

**Cost.** One copy of the checkout for each report that has such a passage. It is counted, so a large one is made off the event loop.

**Second try.** Outcomes matched their settlements in 1,000 tangled stories with a move (`restoring::outcomes_are_true_after_moves_in_tangled_stories`), and dry runs matched their reverts on real contracts.

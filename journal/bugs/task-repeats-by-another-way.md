# A task repeated what was taken back, by another way

- **Found by** a tester of work across contracts.
- **How it showed.** The refused “45 days” came back in two edits, or after a colleague had retyped the figure. Two references were swapped again. A move was repeated after an edit in its clause, or from a last line without a line end.
- **Causes.** A refusal was a stretch and its new words, and ended with any edit of that stretch. It came from supposing an undo, which shows nothing where later words cover the run's. All objects of a Word document read alike.
- **Fix.** A refusal is now what a place must not come to say. Each has a second form that takes in the edits at its place (`rebased`). Where someone has edited there since the revert, it is also worked out from the text that the revert left (`taken_by`). The order of objects is compared by their identity, and a move takes along the steps before it.
- **Tests.** `across_two_step_task_repeats_what_was_taken_back.py`, `across_refusal_is_forgotten_after_a_retyped_figure.py`, `across_swapped_references_are_swapped_again.py`, and `retract-sim/src/stories/refusals.rs`.
- **Cost.** An agent's quote beside a person's revert and a later edit looks back to that revert, on a copy if it is far. In a Word document, a quote beside a revert passes over the text once more for each.
- **Still open,** from the tester of the fix. `rebased` merges an edited neighbour into the refusal, which then no longer matches (`across_refusal_ends_with_a_neighbours_word.py`). It also refuses deleting an unrelated sentence that has replaced the refused one, and mending `54` to `45` after a person typed `45` herself. Both were taken before.

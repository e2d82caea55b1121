# The undo of a run's revert lifted the earlier revert of a part

- **Found by** the judge of drafting, in 2 of 3,000 stories.
- **Showed:** a run has two edits, one of which changed nothing. A reviewer takes back the other, and then the run. The undo of the second revert lifted both.
- **Cause.** A span and a whole run count as one revert if they hold the same edits. Only edits that wrote or deleted something were compared.
- **Fix.** Unless the two reverts raced, every edit counts, also one without effect and a Ctrl-Z (`steps_in` in `revert.rs`). The other order had the same fault, in `known_as`.
- **Tests.** The story `A-fresh-undo-of-one-of-two-reverts-lifts-an-earlier-one`, and `a_span_that_lacks_an_edit_without_effect_is_a_part_of_its_run`.
- **Cost.** One more pass over a run's strokes, if another revert of it stands.

# The undo of an old revert doubles a word

**How it showed.** A tester of reverts had a draft with eight later reverts. Its undo raced an edit of the same figure, and `60 45 days` showed. If that edit was taken back during the undo and came
back later, `is not not liable` showed, with no mark.

**Cause.** Edits pass over old drafts, and the undo wrote their holds. It did so only for the edits that it saw in effect.

**Still open.** The fix below was 25ab741e, and [was undone](../old-drafts.md#why-it-was-undone) with its tests. The two scripts are expected to fail.

**Tried.** Whoever brings the two together writes the holds: the undo of either, a redo, or a server that has both sides of a race (`rules/meetings.rs`, `rules/returns.rs`).
A later edit inherits such a hold as it would the edit's own. See [old drafts](../old-drafts.md).

**Test.** In `retract-traffic/tests/redrafted.rs`: `an_edit_that_raced_the_undo_of_a_revert_is_spared`, `an_edit_that_was_out_while_a_draft_returned_is_spared_when_it_returns`,
`two_undos_that_race_spare_the_later_edit` and `a_draft_stays_away_from_a_figure_whichever_of_its_later_spellings_are_taken_back`. Also `revert_old_undo_that_races_an_edit_shows_both.py` and
`revert_two_undos_double_a_not_after_a_sweep.py`.

**Cost.** An undo with later edits beside its words steps back to their versions and forward again. After a race both wordings show until a server has both sides.

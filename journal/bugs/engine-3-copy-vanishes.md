# engine-3: a pasted copy vanished, or lost a colleague's edits

Deleting the original of a copy withdrew the copy and moved the original there. Whoever had seen both and deleted the original at the same
time deleted the only text that was left. Their edits in the copy were stranded or lost. A keep guarded only against an identical deletion of a person's copy.

The second half is now a plain deletion, followed by a move that restates it and yields to vetoes of the copy (see engine-2). An edit vetoes a
copy if it changes it, or deletes one of its sentences elsewhere. With a veto, what is left is the copy and the deletion. Without one it is a move, as before.
Never withdrawing a copy that has gone out was suggested, but then pasting first would be no move.

Test: `a_copy_that_someone_relies_on_stays_when_its_original_is_deleted` in `tests/pastes.rs`. It replaces
`typing_in_a_copy_that_becomes_a_move_is_listed_as_stranded`, which expected the fault.

Left: someone who backspaces through the original key by key writes no veto, so those letters go from the moved text. That is a clause deleted while it moves.
Cost: one more operation in the first edit of another run's pasted sentence. Deleting a sentence reads the last 50 edits of other open runs.

**Second try.** It held on real peers for an agent that pastes a renumbered clause and then deletes the original, raced by a correction or a deletion of either one.
Each case was followed by a revert of the run, of each half alone or of the colleague, and each undo was exact.

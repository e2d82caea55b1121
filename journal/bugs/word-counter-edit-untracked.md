# Our answer to their open change went out untracked, or in their name

- **Found by** the tester of the clients (clients-r1, clients-r2). They tracked `not`, we deleted it, and the redline showed nothing. A clause that we moved was deleted "by Bob".
- **Cause.** A redline compared two texts, `received` without their open runs and the present, so words that they inserted and we deleted were in neither. Typing their deleted word again counted as no change. The old place of a move had no author, and took its neighbour's.
- **Fix.** The older text keeps each open insertion that has been edited, or whose neighbours have, and it goes out as a deletion within an insertion. Moves name their author on both sides. What has no author takes an open one last.
- **Tests.** `word_redline_hides_our_counter_edit.py`, `word_redline_gives_our_move_their_name.py`, and the seeded `word_some_answer_is_not_tracked_as_ours.py`, in which rejecting only our changes must give their text.
- **Not chosen.** A plain deletion of their words makes Reject All give `3010`. Keeping all open insertions in the older text would read Markdown that no version had. Keeping only the edited ones failed 10 seeds of 300, where a neighbour had gone.
- **Cost.** A redline makes a third checkout.

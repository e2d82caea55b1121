# A Rust session could not get past a change that a crash took

**Found by** an engineer who looped `live_typing_and_reverts_end_in_the_expected_text_though_every_peer_is_killed`. In 1 of 5 runs on a busy disk, all typing in the busiest document ended in `missing_changes` for good. No saved edit was lost.

**Cause.** A change is shown before it is stored, and the next keys build on it. If every replica dies in between, an edit comes again from its author, with the same hash. An opening or a revert comes again as another change.
So the edits on top of it can never be applied, nor those on top of them. The editor then makes them anew. The Rust session could only send them again, and the load is built on it.
The window is one fsync, since the log's thread writes nothing while it waits. With each fsync stretched to 70 ms, 3 of 14 runs failed, and none of 18 after the fix.

**Fix.** `Session::stranded` names the edit once a peer that is in touch with every replica has refused it, which is the editor's rule. `Session::rebase` puts it on another version. The load's authors use their own previous edit.
A lawyer of the load, whose keys need the agent's tokens too, still waits.

| Not chosen | Why |
| --- | --- |
| Show such changes only once they are stored | Every later change would wait behind them, and a revert would be slower |
| Have the load build only on its own edits | It would no longer type as the editor does |

**Tests.** `edits_on_a_change_that_no_replica_has_are_made_anew_once_all_are_in_touch`, and that test.

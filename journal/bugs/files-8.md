# A large revert holds its peer

- **Found by** the tester of the fixes to files and clients.
- **Showed:** a revert of 26,000 of 300,000 scattered edits kept `/health` silent for over a minute, on every replica. e710879b answered within 0.5 s.
- **Cause:** each server checks whether a new revert's target has scraps of a cut. It did so for each effect that names the target, and each repair does. Each check read all the repairs.
- **Fix:** each target is checked once.

## The same kind

Every call of the review was then made on that document, with each replica's event loop timed.

| Was on the loop | Cause | Fix |
| --- | --- | --- |
| 0.6 s for each key that had not seen the revert, and 5.3 s for twelve after a restore | The choice of a checkout counted a revert as one operation | An operation has a weight: what it turned (`history/weights.rs`). The twelve take 0.1 s. |
| The receipts of a restore and a Ctrl-Z, at twice the cost of the write, and a revert's `effect` | They stepped over the change and back | They use a copy if its weight is great |
| The repairs of an undo that only cancels, as of a restore or a sweep | It never went to a worker | It goes as other undos do |

Off the loop, each report after a large revert by span passed all of that revert's repairs for each of them, and took over two minutes. `history/asides.rs` now remembers such rows: at two fifths of the size, 41 s became 12.

- **Tests:** `a_report_does_not_pass_all_of_a_reverts_repairs_for_each_of_them`, `a_replica_takes_a_revert_with_many_repairs_in_linear_time`, `keys_that_had_not_seen_a_large_revert_or_ctrl_z_do_not_step_over_it`, and `scale_large_revert_holds_its_peer.py`, which now judges each loop's processor time.
- **Cost:** a map entry for each revert.
- **Left:** each replica still applies the change on its loop: 0.4 to 1.3 s here, on a busy machine. The reply waits for the report, which takes 30 s of a worker for its tens of thousands of marks.
  A server that cancels a late copy of such a revert works out the repairs on its loop; that was read and not measured.

# known-1: edits that were damaged in every copy vanished under Safe

Also load-12: an alarm that nothing ended.

**Cause.** The alarm was in memory only, and a snapshot erased the evidence. A lost last append was not noticed at all, unless a summary named it.

**Fix.** The store counts the missing appends that no summary covers, and also recognises a record by what is left of its header. A copy that is
still short after every holder has answered twice has a loss. That is stored with its summary, shown in `status` and in reads, and keeps the copy
from being dropped. Its bytes stay in place until the log needs the room, and are set aside. It ends when the change arrives, when the
disk reads again, or by `retract accept-loss`.

**Wrong at first.** New edits made up the count of operations, and so ended the alarm. A loss that only the count shows is now never ended by
what arrives.

**Tests.** `tests/stories/damage.rs`, `four_bad_bytes_anywhere_in_a_last_append_are_pinned_on_its_document`,
`a_change_that_is_damaged_on_every_disk_is_an_alarm`, and `known_damage_forgotten.py`.

**The simulator** wanted no alarm after the heal, also where damage had taken a change that was on one disk alone. Its operator now accepts
such a loss, only where a peer whose files a fault damaged reports it, a damaged disk really held a change that no replica has, and counts it. Every saved change must still be there at the end.

**Costs.** The verdict takes a second. A new call, command and field. A document that has lost its first change keeps the log from shedding
its segment until the loss is accepted.

**Second try.** Three silent losses were real: damage to a log's last commit, a wiped stretch that took a document's last records with their headers,
and others' edits that made up the count of a lost one. The log alone cannot show the first two, so each segment now has a witness (`witness.rs`), a second
list of its synced records that also names each append's last change. A mark after each commit in the log itself was ruled out, since one bad sector takes both.
The names also end an alarm that stayed after an unreadable sector had come back. MCP's replies now say `lost_changes`.
Tests: `whatever_wipes_out_a_stretch_of_the_log_every_document_that_lost_an_append_is_marked`, `a_damaged_witness_takes_nothing_and_raises_no_alarm`,
`the_loss_of_the_last_commit_is_an_alarm_only_if_no_copy_has_it`, `the_edits_of_others_do_not_make_up_for_a_lost_offline_edit`.
Real peers were tried with zeroed, noisy, cut and unreadable sectors on one to three disks. The simulator's operator accepted any alarm of a damaged peer;
it now wants proof, and also accepts while the copies come to rest. The witness costs a write with no fsync for each commit, and 53 bytes a record.
It is not synced, so damage to what was written just before a power loss is judged as before. Of an append with concurrent changes only the last is named.

**Third try.** Both gaps are closed. A commit now syncs the log, then the witness, and only then confirms. One fsync cannot do: its writes land in any order,
so "torn, never confirmed" and "confirmed, then damaged" leave the same bytes, and only a write that is ordered after the record's tells them apart.
A start lists the records that it accepts without entries, since the peer goes on to confirm those. The store names every head of an append itself, so
the appends of a restore are named too. A witness that cannot be written now fails the store like the log.
Tests: `whatever_a_power_loss_leaves_is_no_alarm_and_is_one_if_it_is_then_damaged`, `nor_for_one_that_was_stored_together_with_an_edit_that_had_not_seen_it`, and
the earlier ones, which no longer wait for the system to write the witness back.
Costs: two fsyncs in a row for each commit, so about twice its time, and one more hash of each change. On a machine at load 90 a start with a full log took 0.28 s,
against 0.17 s. No quiet machine was to be had. What remains needs the log and its witness both damaged, on every disk.

**A false alarm.** One disk that was damaged twice could report lost edits for good, though the other homes were whole. Each missing append, and a snapshot without a
summary, was taken to hold one more operation than the rest. But mending logs changes a second time, and a snapshot can hold just what the log does. Only appends that
no witness names are counted now. Tests: `whatever_damage_one_disk_takes_again_and_again_raises_no_alarm`, `promise_damage_is_mended.py`.

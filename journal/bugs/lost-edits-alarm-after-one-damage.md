# One damaged disk can raise an alarm of lost edits that never ends

Since [fixed](../alarms-for-saved-edits.md). It broke Y6.

**How it shows.** One machine's files are damaged under load, and the other homes are whole. It mends its copies, and has the same version and text as they do, but says `lost_changes` for a few documents.
`status` is never Safe again. No saved edit is missing. The black-box checker saw it in seed 3 at fa1e3b8, in seed 7303 at c61bac5, and in seed 1 at fa90aed. 49cbb37 had fixed the case without load.

**Cause.** Damage to a change that was on that disk alone raised the same alarm as the loss of a saved one. That this is what seed 1 met is likely, but not shown: its disks were not kept.
The machine had been cut off until a second before the damage, and lost the last 184 KB of its log. No client had written to the four documents there in that time, but each had automatic runs of that
peer, which it closes by itself. Five more runs of the checker with a trace of each verdict, three of them with about ten damages, raised no alarm.

**A fix that was undone,** in 943c695. A saved change is on a second machine. So it raised no alarm if every possible holder has answered, no laptop pins the document, and no other server has restarted
or lost data since this peer stored its roster.

**Ruled out.** Going by the roster's losses alone. A disk that is put back to a recent copy announces none, so a real loss would have been silent.

**Why it was undone.** Changes that a restore brought to one server, and the edits of a laptop whose pin was lost, would then have gone with only a line in the log.
A silent loss is worse than a false alarm. Nor did it cover seed 1, where the roster was removed too.

**Tests.** `damage_to_an_edit_that_was_never_saved_is_no_alarm` and `damage_to_an_unsaved_edit_and_to_the_roster_is_no_alarm` are expected to fail.
`but_it_is_one_if_the_second_machine_has_forgotten_a_saved_edit` holds any fix to the other side.

**Left to try.** Each holder could say that it has run without a break since it last had all of this peer's changes.

**Why that was not built.** It proves that nothing from the peer's last run was saved. But a restore brings saved changes to a stopped folder, and damage before the next start can take them with every trace of the restore.
The cluster then holds the same bytes as in the first test. With the roster gone too, as in the second, a whole run of the peer can be hidden. So any rule that silences these two tests silences a real loss.

**A later look,** by reading only. That argument holds for today's files, and not for all that could be stored. A flag in the witness could say that this peer itself wrote an append, which would close both holes of the fix that was undone.
A third would remain. An edit is saved with a second server, which is put back to an older disk. This peer hears of that restart and stores its roster, and is damaged before it has sent the edit again.
No server has restarted since that roster, so the loss would be silent. Closing it takes each possible holder's word about a time before the edit, in a new message, and the second test has no roster to name those holders.
It was not built: each hole that is missed hides a saved edit's loss, while today's alarm is about an edit that really is gone, and one command ends it.

**Seen again** by the black-box checker in seed 3715 at f703c2fd. A machine was killed while a revert sent to it had no answer, and one of its peers lost its log. That peer then said `lost_changes` for that revert's document, with the same text and version
as the other homes. No saved edit was missing. That fails Y6, and also C2, which compares the whole reply. That the missing change is this revert is likely, but not shown.

**Looked at once more,** by reading, and left open for the reasons above. The alarm now costs less: it [holds up only the damaged server's drain and backup](shared-alarm-stops-drains.md).
Every home says `lost_changes` once it has heard of the loss, [whether or not a version names it](claims-ignore-lost-edits.md#new-disks-ended-the-alarm-of-an-import), so their replies no longer differ for good.

# Sweeps and lists ignored an alarm of lost edits

Found by a tester of the operator's tools. An agent's intact edit waited for a change that was damaged on every disk. A sweep was `complete` without it, and a restore then brought it back.
With the import lost, a list was `whole` without the document.

**Cause.** Lists go by summaries, which have only what could be applied.

**Fix.** A server with a loss that nobody has accepted does not vouch for a list by author, nor for any list if the import is lost. It is named as `unreachable`, and still gives what it has.

**Test.** `operate_sweep_is_complete_despite_lost_edits.py`.

**Cost.** No sweep is `complete` until the change returns or `accept-loss` is run, whoever wrote it.

## New holders did not inherit the alarm

The same tester. After a join or a new disk, reads gave the short text without `lost_changes`. After three new disks, `status` said Safe.

**Cause.** The record of a loss was local to the damaged copy, which others pull as a sound one.

**Fix.** A server with a loss writes the lost version into the document, as an attribute `lost/VERSION`. Any server that lacks such a version raises the alarm, and any read says `lost_changes`.
`accept-loss` empties the attribute, which also reaches a server that was away.

**Tests.** `an_alarm_outlasts_the_damaged_disks_until_it_is_accepted_or_the_change_is_restored`, `operate_new_disks_end_the_alarm.py`.

**Cost.** One change for a loss and one for its acceptance. An alarm over an edit that was never saved now shows on every home, and in a cluster that is rebuilt from their backups.
The changes that wait for a lost one are not passed on.

## New disks ended the alarm of an import

A lost import leaves no document to write in, and a loss whose witness is damaged too has no version to name. Both alarms stayed local, and ended unasked with the last damaged disk.

**Fix.** Such a loss gets a notice, which says what a copy must have to make it good. Every server stores all notices in the blob `alarms`, and the document's homes raise the alarm.
A copy that makes it good ends the notice, and so does `accept-loss`. A notice never ends a damaged copy's own alarm.

**Not chosen.** The roster's set of revocations, which spreads by itself, but to laptops too. Nor a message from the damaged server to the homes: with no record of an ending, two servers raise each other's alarm again after an acceptance.

**Tests.** `operate_new_disks_end_the_alarm_of_an_import.py`, `the_alarm_of_an_import_outlasts_the_damaged_disks_until_it_is_accepted_or_restored`, `so_does_that_of_a_change_whose_witness_is_gone_too`,
and `whatever_is_lost_and_whatever_follows_the_alarm_lasts_until_it_is_ended_and_no_longer`, which passed 300 seeds once. The simulator's operator accepts no loss in its first 1,000 seeds, so those say little about this.
`the_loss_of_a_whole_document_can_be_accepted` now expects all three homes to have had the alarm.

**Cost.** Two new messages between servers, and about 25 bytes for good for each ended notice. A false alarm of this kind now outlasts its disk too.
A home that has only the notice knows no title. It vouches for no list of all documents, but does for a search by title, or one damaged disk would [stop every lookup](lost-import-stops-titles.md). It answers 404 for the document.
Notices are in no backup.

## The seconds before the alarm

The same tester. For 3 to 4 s after the servers meet damage to every copy, a sweep is `complete` and a list `whole` without the document. `status` already says damaged.

**Cause.** `may_have_lost` counts a loss, but not a copy that is still being mended, whose summary is already cut to what could be applied.

Another tester found that it lasts over half a minute with a hundred damaged imports.

**Not chosen.** Counting those copies as losses. One damaged disk would then make sweeps incomplete at once, though the other holders are whole.

**Fix.** A server delays its answer to a list while a damaged copy that the list may need has no verdict, as it does while it reads its disk. The answer goes out when the copy is whole again or is a loss.

**Tests.** `operate_sweep_is_complete_before_the_alarm.py` and `no_list_is_whole_without_a_document_whose_copies_are_still_being_mended`, both seen to fail first.

**A bug that the fix brought,** found by a tester of it. With the only sound holder down, one damaged import stopped the lookup of every other title. The wait now goes by the last title and readers, as the alarm does.
Test: `operate_mending_import_stops_titles.py`.

**Cost.** Sweeps wait while any copy is being mended, and other lists while an import is. If that outlasts their time, as when the only sound holder is out of reach, they name the damaged server too.

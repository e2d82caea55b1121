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
A loss that only a count shows, because the witness is damaged too, has no version to name and stays local. So does a lost import, which leaves no document to write in:
`operate_new_disks_end_the_alarm_of_an_import.py` is open. The changes that wait for a lost one are not passed on.

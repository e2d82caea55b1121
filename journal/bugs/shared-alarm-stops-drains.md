# An alarm of lost edits stops the drains and fails the backups of sound servers

**Open.** Found by a tester of the cluster's fixes. One byte of an edit that was never saved was damaged on one server. The drain of another holder then stayed at "1 document to go",
its `backup` exited with 1, and `status` counted a damaged copy on each holder. No data is lost, and `accept-loss` ends it all.

**Cause.** The second fix in [claims-ignore-lost-edits.md](claims-ignore-lost-edits.md). `share_loss` gives a sound copy a `Damage`, and `may_drop` and `is_lacking` take any `Damage` for bytes that must stay.

**Why it stays.** A copy with only the shared alarm could be handed on, but the stored `Damage` does not say which kind it is, and a wrong guess drops the only copy of edits that wait for the lost one.
Undoing the fix would let new disks end an alarm unasked, which is worse than a wait. No change was tried. The manual now says that every holder waits.

**Test.** `operate_shared_alarm_stops_drains.py`.

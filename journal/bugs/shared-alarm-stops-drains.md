# An alarm of lost edits stopped the drains and failed the backups of sound servers

Found by a tester of the cluster's fixes. One byte of an edit that was never saved was damaged on one server. The drain of another holder then stayed at "1 document to go",
and its `backup` exited with 1. No data was lost.

**Cause.** The second fix in [claims-ignore-lost-edits.md](claims-ignore-lost-edits.md). `share_loss` gave a sound copy a `Damage`, and `may_drop` and `is_lacking` take any `Damage` for bytes that must stay.
It was first left open, because a stored `Damage` did not say which kind it was.

**Fix.** Only a copy whose own bytes were damaged has a `Damage`. Another's alarm is a flag in the summary, read from the document's `lost/` attributes and stored in the same write.
So a home that confirms a guest's version has the alarm on its disk, and the guest can go. `status` and the metric still count the document on every holder,
since a laptop's `status` and an operator's alert go by that count.

**Not chosen.** A flag in `Damage`. The alarm would still have been raised up to half a second after its change was stored, and a clean stop in that time hid it until the next load.

**Two more bugs, found on the way.**

| How it showed | Cause | Fix |
| --- | --- | --- |
| A damaged server that was away for `accept-loss` came back and accepted a later loss in that document too, unasked | Hearing of its own loss's acceptance ran the same code as an order, which empties every `lost/` attribute | Only an order writes an acceptance |
| A damaged server that was draining never saw a restore, so the edits that waited for the lost one stayed on it | Loading the copy took it off the list of those that ask the homes, and it left memory before its next turn | It is put back at every turn |

**Tests.** `operate_shared_alarm_stops_drains.py`, `a_sound_server_hands_an_alarm_on_and_leaves_but_the_damaged_one_stays`, `a_server_with_anothers_alarm_stays_once_it_has_a_loss_of_its_own`
and `a_server_that_was_away_for_an_acceptance_does_not_accept_a_later_loss`. The script waited for `verify` to fail on the sound server, and now requires that all three count the document.

**Cost.** One byte at the end of such a summary, which other releases ignore. A folder in which an unreleased build had stored the shared alarm still counts as damaged until that alarm ends.

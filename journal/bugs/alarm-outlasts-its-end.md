# Two alarms of lost edits outlasted their end

Both were found by a tester of the operator's tools, at 826179d.

**A former home kept its alarm after a restore.** A machine had joined meanwhile. The alarm keeps a guest's copy, and nobody pushes to a guest, so it never saw the edit come back.
Such a guest now asks the homes every 3 s, which keeps that document in its memory while the alarm stands.
Tests: `a_restore_ends_the_alarm_of_a_former_home`, `operate_former_home_keeps_alarm.py`.

**`accept-loss` did not last if the first change was lost.** Such a copy is dropped when it leaves memory. An open automatic run kept it there for good, waiting to catch up, and so would a client that kept asking.
The run is now forgotten, and the copy leaves at the next chores, within half a second. A restart in that moment still brings the alarm back.
Tests: `an_accepted_loss_of_the_first_change_lasts_although_a_run_was_open_and_a_client_keeps_asking`, `operate_accepted_loss_returns.py`.

# A resend that got `run_closed` showed twice

Found by the tester of the live socket (live-5).

**Cause.** A peer that had closed an automatic run refused a resend whose first copy was on a silent peer. The client made it again in a new run, as the manual says.

**Fix.** In the first minute after a connection names an automatic run that it did not open, an edit whose base lacks the close is refused only once the replicas have answered.
If one is silent, the peer takes the edit into the closed run. That is the change which the silent peer would have made, so it shows once.

**Test.** `live_resend_after_run_closed_shows_twice.py`.

**Cost.** Such an edit waits up to 0.5 s, once. With a machine dead, a run can get up to a minute of typing after its close.

**Not chosen.** Answering `unavailable` would stop all typing of a client that has left a dead peer. A flag for resends would help no client that follows the released manual.

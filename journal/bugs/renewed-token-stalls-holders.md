# A token that was renewed within a run stalled every holder

Found by a tester of the operator's tools. An agent wrote a run's first edit with one token, and 2,000 more with another, all at one base.
After any revocation or restriction, each holder's loop stood still for 6 s, and again at each load. With 3,000 edits it was 27 s. Release 099a588 had no stall.

**Cause.** Each such edit forks from the run's opening, so it has a chain and a handover of its own. `stint_at` looked for each handover's change in all chains,
and `stints_since` called it for each segment. That is N cubed.

**Fix.** `stint_at` looks only on the way to its operation. `stints` and `stints_since` list a run's stints once, and search that list.

**Tests.** `operate_renewed_token_stalls_holders.py` judges the loop's processor time. `retract-text/tests/stints.rs` compares 400 forking runs with a model, and passes on the old code too.

**Left.** Each write to such a run still reads all of its handovers' names. A handover whose number is not padded to ten digits, which no release writes, may now be ordered differently.

# check-1: a revert of a clause was applied in part

**How it showed.** A peer that lacked a run's last edit took back the rest of the clause, and said `reverted`.

**Cause.** The passages were worked out once the run's opening was there.

**Fix.** `Need::Passages` waits for the run's end as `{run}` does. A close proves nothing, so it also asks the holders, and goes on only if at most
one machine is silent: every saved edit is on two.

**Tests.** `a_runs_passages_wait_for_every_saved_edit_though_this_peer_holds_its_close`, `check_clause_revert_applies_in_part.py`.

**Cost.** A round trip for each revert of a clause. It is refused with two machines out of reach, and on an offline laptop unless the run began there.
The whole run, or passages by ID, can still be taken back.

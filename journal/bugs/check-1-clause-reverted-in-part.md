# check-1: a revert of a clause was applied in part

**How it showed.** A peer that lacked a run's last edit took back the rest of the clause, and said `reverted`.

**Cause.** The passages were worked out once the run's opening was there.

**Fix.** `Need::Passages` waits for the run's end as `{run}` does. A close proves nothing, so it also asks the holders, and goes on only if at most
one machine is silent: every saved edit is on two.

**Tests.** `a_runs_passages_wait_for_every_saved_edit_though_this_peer_holds_its_close`, `check_clause_revert_applies_in_part.py`.

**Cost.** A round trip for each revert of a clause. It is refused with two machines out of reach, except on a laptop.
The whole run, or passages by ID, can still be taken back.

**Second try.** An offline laptop refused every clause of a run from a server, which worked before and breaks L1. It now goes by the run's end, unless the close may be
among its own unsaved changes (`service_offline_laptop_reverts_clause.py`). That leaves a gap: a server that lacks the last edit closes the run, and the laptop goes offline
with that close and without the edit. A laptop that was killed within seconds of getting the close cannot tell who wrote it, and refuses until it is online. The script met
that at first, and now shuts the laptop down there. A server with two machines silent still refuses, until one returns or they are given up.

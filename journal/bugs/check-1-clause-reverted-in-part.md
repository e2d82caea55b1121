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

**Third try.** That gap is closed. A laptop stores, for each document, a version since whose arrival it has had all that the possible holders had, but for one
machine's (`knowledge/ends.rs`). Offline it takes back a clause of a closed run from elsewhere only if the close is in that version. Making the server wait before it closes
would have refused closes on a server that is cut off. Test: `an_offline_laptop_gives_the_passages_of_a_closed_run_only_if_it_has_every_edit`.

It costs a small file write every second or two while a pinned document changes. A close that came in the last 3 s or so before the laptop went offline does not count, so the
script now waits there. Nor does any close on a laptop that has not been online since its upgrade, or that reaches only one of three homes. An edit that is saved after
the close, on a server that has yet to hear of that, cannot be known to an offline laptop.

**The script's wait.** It slept 10 s there. No product can do without some wait: a laptop that goes offline just as a close arrives has seen the same, whether or not two other servers
hold a last edit of the run. Only an answer after the close tells those apart. The script now waits until the laptop has stored that it has one.

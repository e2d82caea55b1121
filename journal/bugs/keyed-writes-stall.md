# One fault stopped every keyed write, reverts too

The testers of the core and of the operator's tools found these.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| core-3, operate-2, operate-5 | With one machine dead, every healthy peer said `cut_off` | A quorum was all tenures but one, and that machine had several: more peers, or an old and a new disk | A quorum may lack one machine, and spans two (`agreement/electorate.rs`) |
| core-2 | A large plan crossed a thin line 57 times, and was never written | Holders took it for abandoned after a second, and outbid each other. No other key was sent meanwhile. | A slow ballot's proposer says `Working`. Waits double with each ballot, and small plans pass a large one. |
| core-6 | On two slow disks nothing was agreed | A holder outbid its own vote before that was durable | The same, and a vote ages from when it is durable |

Reverts, undos and settlements also [left the agreement](../reverts-need-no-quorum.md).

**Tests.** `stories/effects.rs` in the simulator, and the scripts `core_one_dead_machine_…`, `operate_one_death_…`, `operate_upgrade_without_one_machine_…`, `core_ballots_duel_…` and `core_slow_disks_…`.

**Not chosen.** Doubling alone. A plan that needs 5 s would be sent in four ballots, and a holder in the proposer's office cannot see that it is on its way.

**Cost.** Four small messages a second to each holder, once a ballot is 250 ms old. Release e710879b ignores them, so its holders can still outbid a slow plan.

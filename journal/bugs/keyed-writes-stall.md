# One fault stopped every keyed write, reverts too

The testers of the core and of the operator's tools found these.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| core-3, operate-2, operate-5 | With one machine dead, every healthy peer said `cut_off` | A quorum was all tenures but one, and that machine had several: more peers, or an old and a new disk | A quorum may lack one machine, and spans two (`agreement/electorate.rs`) |
| core-2 | A large plan crossed a thin line 57 times, and was never written | Holders took it for abandoned after a second, and outbid each other. No other key was sent meanwhile. | A slow ballot's proposer says `Working`. Waits double with each ballot, and small plans pass a large one. |
| core-6 | On two slow disks nothing was agreed | A holder outbid its own vote before that was durable | The same, and a vote ages from when it is durable |
| core-8 | With one machine down, a new disk on another stopped keyed writes | The old disk's tenure cannot be struck without the dead machine, and the two might have chosen a plan | Anchors, below |

Reverts, undos and settlements also [left the agreement](../reverts-need-no-quorum.md).

**Anchors.** A holder that is seated while another is down hears from its witnesses whether they have a plan open. If a quorum has none, it fetches what they hold, and its seat names the tenures that were listed.
Every plan that is chosen and not in that change was thus put to all of those, and lacked one machine at most. So two of them are enough to find it, whatever disks are lost.
The note is an attribute that release e710879b ignores. Simply leaving lost tenures out would double a key that the dead machine and the lost disk had chosen.
Two failures with no such seat between them still stop bare keyed writes, as they must.

**Tests.** `stories/effects.rs` in the simulator, and the scripts `core_one_dead_machine_…`, `operate_one_death_…`, `operate_upgrade_without_one_machine_…`, `core_lost_tenure_…`, `core_ballots_duel_…` and `core_slow_disks_…`.

**Not chosen.** Doubling alone. A plan that needs 5 s would be sent in four ballots, and a holder in the proposer's office cannot see that it is on its way.

**Cost.** Four small messages a second to each holder, once a ballot is 250 ms old. Release e710879b ignores them, so its holders can still outbid a slow plan.

**No fix is possible for two failures (K56), or for a repeat after `alone` (K17).** A bare edit's words are written by the peer that plans it, so two plans show them twice. Let two machines be silent.
The others get the same messages whether those are dead, or are cut off and have taken the key, by saving it together or because their caller said `alone`. If the others write, the second history has two changes.
If they wait, the first waits for ever. A majority of five would only move that to three failures, and two majorities need not meet once holders have joined.
A new client process knows nothing of its predecessor's `alone`, and the sound side must not wait for one silent machine. So both edits stand, and are marked. `stories/plans.rs` has an open test of each.

# The simulator's excuses, held against the brief

The simulator's operator accepts losses by itself, and `docs/guarantees.md` had gained waits to match the code. Someone who wrote neither read them. Nothing was run or changed, so
each narrowing below may turn up seeds. Trace those, and do not widen the excuse again.

**None of these excuses can hide a lost saved edit.** `find_divergence`, `placed_copies` and the judge of `safe` hold every saved change against the disks afterwards, whatever the operator has accepted.
What they can hide is a needless alarm or wait.

| Excuse | Verdict |
| --- | --- |
| `find_loss` in `scenario.rs` | Too wide: it accepts the known false alarm |
| `may_be_awaited` in `evidence/doubt.rs` | Three grounds hold. The one for damage is too wide. |
| `may_need_flag` in `lose_a_machine` | Too wide for a machine that died during the faults |
| `give_up_what_a_twin_left`, `give_up_dead_founder` in `evidence/missing.rs` | Justified, but they pass the flag unasked |
| The waits in `guarantees.md` | Justified, but for two that are bugs |

## `find_loss`

It accepts an alarm if the damaged disk held a change that no replica has. But if no other machine has forgotten anything, that change was never saved, and the brief owes it no alarm. An alarm has a ground only if a second machine
*may* have had it, and a restart counts, since a peer cannot tell one from an old disk.

**Narrow it:** in `lost_on`, also require a server on another machine than `peer`'s with an entry in `stops_us`, or `has_lost_data`. That fails seeds until `damage_to_an_edit_that_was_never_saved_is_no_alarm` passes, so land the two together.
Until then, count the alarms without that ground under a name of their own, and report that count with each batch of seeds as a known failure.

## `may_be_awaited`

| Ground | Verdict |
| --- | --- |
| A server stopped between the laptop's last calm and 5 s after it went off | Holds. That restart may be an old disk, which may have had the laptop's edit. |
| A server lost data since that calm | Holds, for the same reason |
| The dead machine was given up | Holds, as a wait on the safe side. The laptop is off from the heal on, and so cannot answer that loss. |
| Any server was ever damaged | Too wide. It holds also if the damage was found, and the laptop showed its copies, long before it went off. |

Damage counts from when it is found, which the faults alone do not say. **Narrow it:** where `note_calm` sets `calm_us`, also store on the laptop the `marks.lost` of each server in `audit.tampered`, from that server's own entry, and keep the last
sample that is at least `SETTLING` old. Replace the last clause by: a tampered server's `marks.lost` is now above that sample, or it has no sample. That reads a peer's belief, but only where a fault gave it cause.

## `may_need_flag`

The comment allows the flag only after another loss or restart. The code allows it whenever `audit.dead.is_some()`, so a cluster that asked for it after every death during the faults would pass. One dead machine must need no such order.

**Narrow it:** let `since` be the dead machine's last entry in `stops_us`, less `SETTLING`. Replace `audit.dead.is_some()` by: it is some, and a peer on another machine (a laptop too) stopped or started at or after `since`, or another machine lost data
since then, or another machine is in `audit.tampered`, or was given up. `was_data_lost_since` will not do as it is, since the death itself is in `destroyed`: filter that by machine. If the dead machine was cut off or paused before it died, begin `since` there.
Also require that the order with the flag succeeds. Today its result is dropped.

## `evidence/missing.rs`

Both grounds come from the faults alone, and are narrow. A twin's entry needs a copied folder and a loss on that machine within 2 s of calm, which is two faults. A dead founder needs a cluster that has never said Safe, whose first three machines never met, and which has
fewer than two machines that can admit others. There a newcomer cannot tell a dead founder from one behind a cut, so the wait has a ground.

**Narrow them:** `give_up` sends `accept_loss: true` at once. Send the plain order first, add the flag only if the refusal names it, and count that, as `lose_a_machine` does. Then a count shows whether these cases need the flag at all.

## `guarantees.md`

| Statement | Verdict |
| --- | --- |
| After a lost disk or a restart, `status` and sweeps wait for laptops | Justified. A peer claims only what it has evidence for, and cannot tell an old disk from a current one. No save, read or revert waits. |
| After a restart beside a silent machine, lists are not `whole`, and the drain needs `--accept-loss` | Justified, for the same reason: it may be two losses |
| A new server or home saves nothing until two machines have stored that it is one | Justified. Otherwise one lost disk hides where a saved edit is. Established holders do not wait. |
| "A laptop's edits wait while the homes that it reaches are cut off from two other machines" | **Not justified.** Two machines are in reach, and the same server takes that person's edits over HTTP. It is the known issue of `known_laptop_waits.py`. |
| A removed owner's saved edit "stays awaited until the document is shared with its owner again, or it is given up with `--accept-loss`" | **Not justified.** After one lost disk, a saved edit must be given up, or a removed person let back in. That is against promise 1, and is the known issue of seed 3042028306. |

Delete those two sentences from Limits. Both are in `known-issues.md` already, and both end once a home's confirmation seals a laptop's edit.

## What the narrowing found

All of the above has since been done. Two grounds differ from the plan. An alarm is also accepted after a machine was given up, after a restore into that peer, with a laptop that has restarted or pins the document and is off, and on a laptop itself:
in each the peer cannot know better. And `since` for a dead machine is its last 5 s in reach of all, which covers a cut or a pause before its death. Half of the sweeps that ask are now told to `leave`.

**No seed failed on a narrowed excuse.** In one batch of 2,500, the operator accepted 5 losses, 217 drains needed the flag, and 27 sweeps were told to leave. None of those drains was of a twin's entry or a dead founder.
The batches did find four other faults:

| Seed | Failure | Cause | Fix |
| --- | --- | --- | --- |
| 5100011733 | A copy was dropped before two others had all of it | A merge had reached its disk, and not yet its memory. This is inferred from five merges stored and four taken up. | No drop during a transfer, and an assertion: `a_guests_copy_stays_until_its_merge_has_ended` |
| 5100020299, 5100022340 | A panic, which ends the peer | Making room for a load evicted a document that was already listed for eviction | Loads begin after the evictions. It has no story: several with a stalled disk after a restart passed without the fix too. |
| 5100021684 | A home was behind for good | A server that was no neighbour told of a document, and was put back. Nobody dialled again. | The home dials whoever it lacks something of |
| 5100030299 | No copy was handed on | [A new wait](no-dates.md#a-copy-that-came-before-its-server-had-heard) for the cluster's time | Removed before it landed |

The first three are in code that this work had not touched, and that had passed 10,000 seeds.

# A report of thousands of places took over a minute on a busy machine

Fixed for people. It failed the black-box checker's R11.

**How it showed.** With 32 cores at a load of 100 to 230, a revert with 2,000 contested places, or its report, got no answer in 60 s in several runs. Keystrokes on the same peers took under 0.15 s meanwhile.

**Cause.** Reports had moved from the event loop to workers at nice 10. They also take more processor time than they did. The scheduler's counts for that revert and its report, one run each, side by side at a load of about 160:

| Seconds | Processor time | Waiting for a core |
| --- | --- | --- |
| 099a588, on the event loop | 1.8 and 1.8 | 2 and 2 |
| fa1e3b8 | 3.4 and 4.2 | 19 and 4 |
| cda160e | 5.0 and 4.9 | 26 and 45 |

**Fix.** A person's or an admin's work runs on a thread at the loop's priority, with the shortest slice. There are at most two such threads. An agent's work still yields.
At a load of 230, the same two calls then took 24 s each. `promise_report_starves.py` checks at which priority the time is spent: 86% at the low one before, and none now.

**Costs.** On one core, a keystroke shares the processor evenly with a person's report, diff or preview. That was not measured. Each such request starts a thread.

**The processor time.** For each character in each reading, `Lens::standing` looked through all the withdrawals of its run, and searched for its effects three times. `review/ties.rs` now indexes a run's withdrawals, reverts and keeps,
and remembers which operations have any ties. In the engine alone, on a busy machine, a report of 2,000 places went from 4.2 s to 0.65 s, and that of the long recording from 3.0 s to 1.3 s, with the same answers.
`a_report_takes_work_in_proportion_to_its_places` counts the steps: 25 times as many for 8 times the places before, and 8.1 times now. It replaces a script that judged by processor time.

**The revert at 3 million operations.** `LONG=1` of `random_faults` never counted it, so the recorder ran with `--long` and no faults at cda160e. It is no hang. Writing the history took 154 s and the run 106 s,
which is more than those fault runs last. Then all 402 attempts at the revert ran out of the recorder's 1.5 s, though 39 reverts were written: the reply waits for a report of 2,469 places.
One more revert, with those 39 standing, answered after 10.7 s of the peer's processor time and 72 s by the clock. The recorder's limit is unchanged, and the run was not repeated with the fix.
On a copy of those disks, the fixed peer answered after 5.1 s and 27 s. Half of that time is in `Chain::stroke_of`.

With the ties indexed, `SEED=7 FAULTS=14 LONG=1` passed at a load of 150 to 190, and again ended before that revert. The recorder alone, with no faults and 400 s, reached it and passed, after 45 reverts and undos had been asked for.

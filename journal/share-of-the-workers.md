# A sure share of the core for every job

## The question

Making the documents of `compare/main-job` ended at a request that timed out after 20 s, in 3 of 3 runs on one machine and never on another.
Which request waits, and for what? The answer needs ten cores that nothing else uses, so it is asked on one idle machine of 32.

## What it was

That machine made the 12,000 documents without a fault. A real-time loop on each peer's core, which took about 45% or 65% of it, made the timeout show in every run.
So it was a matter of margin, and not of the kernel. Samples of the peers' threads gave the cause in three parts:

| Part | Seen |
| --- | --- |
| Many jobs share what the loop leaves | Six runnable workers on each core, four of agents and two of snapshots, with 17% of it between them. The queue behind them was short. |
| A full loop leaves little | At nice 10 a job has a tenth of the loop's weight |
| Waits add up | A request could wait 5 s for the loop, and 5 s more for a worker, before its job began |

A draft of 1,000 edits in an aged document takes up to 1.4 s of the processor.

## What was tried

One run each, on the slowed cores. The changed builds had no link-time optimisation.

| Build | 65% taken | 45% taken |
| --- | --- | --- |
| 492499d6 | Times out within a minute, twice | 7 of 8 generators time out |
| Drafts of over 256 edits take turns, at nice 5 | Times out after two and a half minutes | 2 of 8 time out. The longest job took 11.9 s for 1.4 s of work. |
| And nice 3, and one limit of 5 s for both waits | Not run | **None times out.** This ran on another machine, which made the documents in 101 s unslowed, against 147. |

The last two changes were not measured apart. A job's share is now sure, but its length is not: a machine that is slow enough will still pass any fixed timeout.

Rejected by reasoning:

- **The loop's own priority for such a job.** Typing would have half a core while any agent sends a large request. At nice 3 it keeps two thirds, about what four jobs at nice 10 left it.
- **Raising a job that starves.** An unprivileged thread cannot take back a lowered priority, also not from `SCHED_IDLE`.
- **Fewer jobs of every kind.** Two long exports would then hold up every short quote. A job of unknown length still shares the core.
- **A longer timeout in the generator.** It would hide the wait.

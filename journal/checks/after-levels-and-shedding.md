# An independent check after format levels and load shedding

The checker wrote neither those nor the word engine, but did write this landing's changes to keys, backups and drains. The machine had 32 cores and a load of 75 to 180.
No saved edit was lost.

## The engine that ships

| Check | Build | Result |
| --- | --- | --- |
| Promise checker, seeds 61031 to 61033 | `f22256d5`, dev | All pass, with 51 promises each. The peers could run only 20 to 22% of the time, so its deadlines say little. |
| The same, seed 61034 | `f22256d5`, release | Passes, with 50 promises. The peers could run 38% of the time. |
| `random_faults`, seed 61041 | `f22256d5`, dev | **Fails** one deadline: two peers did not yet say Safe 5.02 and 5.08 s after a fault. All else passes. |
| The same seed again, at a lower load | `f22256d5`, release | Passes, with 43,345 edits and 42 faults |
| Simulator, 2,800 seeds from 6300000000 | `06fd368f` | All pass. The aim was 10,000. |

Earlier commits played 8,400 seeds from 6100000000, and four failed. Two are fixed: [a refused backlog](../bugs/refused-backlog-never-safe.md) and
[a sweep's question](../bugs/lagging-copy-unsure-of-swept-work.md). Two are a keyed create that was taken twice during a join, which the guarantees now state and the judge excuses.

Levels and shedding loosened no judge of the simulator, as of `ea97cb72`. Its client now waits and retries after `rate_limited`, as the shipped ones do.
The stories of two planted bugs had stopped catching them. One that slows the disks after a power cut now catches both.

## The word engine, at `ea97cb72`

That commit lacks `73f6231e`, which mends a wrong text at an old base. Only two seeds were replayed with it.

| Check | Result |
| --- | --- |
| Promise checker, seeds 61011 to 61013 | Each **fails** R11 alone: a keystroke waited up to 12 to 15 s beside thousands of places |
| `random_faults`, seed 61021 | **Fails**: one version had two texts, three documents ended on different versions, and 826 claims were late |
| Simulator, under 200 seeds from 6200000000 | Three **fail**. 6200000164, a wrong text, passes with that fix. 6200000069 does not: a socket's patches give a letter for a space. 6200000043, a run's passages, is untraced. |

On `7cbbdce3`, one of 300 seeds failed as 6200000164 did: 6100008659.

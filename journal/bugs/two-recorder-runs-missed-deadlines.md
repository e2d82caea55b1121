# Two recorder runs missed their deadlines (not traced)

**Found by** the check of the promises at `41b83775`, on a shared 32-core machine at a load of about 200. Neither run lost an edit or ended with a wrong text.

| `random_faults` with | Promise | How it showed |
| --- | --- | --- |
| `SEED=102 FAULTS=0 DISKS=1 MIXED=4` | C2, Y6 | One peer answered nothing for 6.7 s, so a heal took 6.6 s. |
| `SEED=7 FAULTS=14 LONG=1` | Y6 | 28 calls failed when no fault was on record. |

**Cause.** Neither was traced, and nothing was fixed for them. The load is a suspect only. Two runs that were made to find the cause of the freeze did not show it, and passed.

**A wrong guess.** The 28 calls were first put down to an error of the test. `inflict_during` dates a kill from when the processes have ended, which took 1.1 s, so the calls that the kill cut would look unprovoked.
The stamp is late, but that alone fails nothing: a cut call fails the check only if its peer had not made that claim since the heal before.
With every kill of another `SEED=7` record dated 1.1 s and 2 s later, the check of claims still passes.
The stamp was left as it is. An earlier one would fail honest replies in `parting` and `check_saved_alone`, and a second one would excuse late recoveries.

**Since then.** Neither recurred in six runs at `a619d386`, at a load of 15 to 66. Two of those failed for other reasons: [`original` pinned another run's words](original-pins-another-run.md), and [an append raced a word's last key](append-races-last-key.md).
All three documented runs pass at `7901150f`, at a load of about 55.

**Test.** None but the runs themselves. A seed fixes the faults and not the timing, so a later pass does not show that a cause is gone.

## The simulator's failures in the same checks

| Seed | At | Promise | What became of it |
| --- | --- | --- | --- |
| 2716417241 | `41b83775`, of 10,000 | A4 | [Fixed](returning-server-asks-only-neighbours.md). The twin that was first suspected played no part. |
| 2716418387 | The same | A2 | [Open](twin-hides-a-removal.md) |
| 3041210585 | `a619d386`, of 8,000 | O2 | [Fixed](drain-goes-by-a-name-that-a-twin-changes.md) |

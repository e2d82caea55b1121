# What the last check of the promises found (open)

**Found by** the checker of the promises at `7901150f`, after the last fix. No fix was tried, and no failed run was repeated but for the simulator's replays.
Only the first was tried on an earlier release. `docs/promises.md` at ff5ea87e has the whole check.

## A revert by clause leaves a deleted word away

Black-box seed 40421 failed 1 of 1,248 checks of R6. These steps show it with no fault, in 099a588 too:

1. In `1. Part. alpha one two omega end.`, an agent's run inserts ` red` after `one`.
2. Ada replaces `red` with `blue`, and Kim replaces `blue` with `pale green`.
3. The run deletes `pale`, and changes `end` to `finish`.
4. A revert of that run's clause 1 brings back `end` but not `pale`, and its report is empty.

A revert of the whole run restores `pale`, and reports it as `stranded`. Without the change to `end`, the revert by clause is refused: "the run changed nothing in that clause".
So the selection by clause leaves out both edits. Why was not traced in the code. The steps were played with other words.

**Test.** `review_clause_leaves_a_deleted_correction_away.py`, marked as open.

## An alarm of lost edits after one machine's damage

In black-box seed 40423, a home was killed about 20 ms after a revert in one document was saved, and 2 MB of its log were damaged. Seven seconds later all machines were killed, and then another home was drained.
From then on `status` listed that document with `lost_changes`, and was not Safe. The checker's waits for Safe ran out. All three promises fail by waits for Safe. No check of a text failed.

Another home served the saved revert after the damage, and no client wrote in that document again. So the missing change is likely one that the damaged peer wrote by itself and never sent, which is a known false alarm.
That was not confirmed: the disks vanish with the run.

## Simulator seeds

Each is a test in `crates/retract-sim/tests/seeds.rs`, marked as expected to fail.

| Seed | What the replay shows |
| --- | --- |
| 3042016720 | In a partition, p17 joins on one side. p2 takes a keyed create on the other, and p7 saves its retry with p17 as a home. p2 never links to p17. It later calls every replica `in_touch`, without the saved copy. By reading, p2 asks only the holders that its own ring leads to. |
| 3042027897 | Five servers join, a machine is replaced, and a partition begins. p4, which is no home and is out of touch with p6, p3 and p1, saves an edit at 11.9 s. At 14.3 s p3 calls those three `in_touch`, without it. The ring is small, and there is no twin or laptop. Not traced. |
| 3042018855 | A laptop and p3 are cut off and save a run. `drain` gives p3 up. A read then has every server `in_touch`, and the laptop not. The judge lets that pass only if `is_stranded` is set, which a destroyed disk does and giving up does not. The judge was not changed. |
| 3042023039 | p4 and p0 both take a keyed quote, and the Ctrl-Z of p4's copy is saved. At one version, `passages` of the Ctrl-Z's run has the `original` once on p0 and twice on p4. Not traced. |
| 3042026012 | With `small_cluster` at 2, a removal gets 202 at 4.8 s. p9 starts at a new address at 6.9 s, links to p11, and lets the user in at 8.0 s. Several disks are full, and p6 has twins. Not traced, so it may be the [known twin](twin-hides-a-removal.md) or another bug. |
| 3042028306 | A laptop's run is saved 5 ms after the home p7 has gone down to lose its disk. The laptop is linked to p4 from 9.3 s and to p7 from 9.5 s, while the third home's link is slow. The scenario switches it off at 13.5 s. At 19 s no home has the run, and every server awaits the laptop. Its owner's removal got 202 at 6.4 s, which is likely why no home took the run in those 4 s. Whether the judge or the system is wrong was not decided. |

# The promises at 61867030

Checked by the tester of the core, who wrote none of the code: three runs under load (seeds 7101, 7102 and 7104) and all drills, with 893,000 requests and 208 faults,
and about 20,000 stories in which different steps race across a cut.

**135 pass, 13 fail, and 9 are not exercised,** by the wording of 0.5.0. G2 and G4 need a second format level, and B1 to B7 a browser. The other testers' finds at this commit are not counted.

| Failed | Why |
| --- | --- |
| R2, R8, Y2 | Known issues that still show |
| U2 | [An undo lifted what a restore held](../bugs/undo-lifts-a-level-that-a-restore-shares.md) |
| U5, A6 | [The redo of a restore](../bugs/redo-of-a-restore-lifts-a-revert.md) |
| Y4, E4 | [Sparing removed accepted work](../bugs/sparing-cancels-what-upholds-accepted-work.md) |
| V4 | [The Ctrl-Z of a move](../bugs/comparison-names-nobody-for-an-undone-move.md) |
| T1, T5, T6 | A keyed revert can have two copies, with two names. None doubled any text. |
| D6 | Two people imported one reply with `alone`, so its word was doubled |

## Where the judge is less strict

Than the checker of 0.5.0:

- **T6 is inverted** for reverts, undos, settlements and restores: that judge fails a cut-off peer that takes one, and this one fails it if it refuses. T5 and T6 are reworded in its PROMISES.md.
- **S3** excuses a live edit if its machine gets any fault but a cut or pause within 1 s. **F4, A2 and A4** are not judged on a return from the (new) sick disks.
- T1 and T5 still demand one name, so all three load runs fail by design, which would hide a real failure. Neither judge checks under load that copies count as one beyond the words.

Than the promises (both judges, but for the drills):
- **C2** leaves out time in which peers could not run, and tries no large backlog. **C3** drops `version` before comparing. **F11** allows 5.5 s.
- **R11** tries no 3 million operations, fails only on a repeated stall over 0.5 s, and measured 0 ms in 8 of 9 readings, since its clock ticks at 100 ms.
- **R1, R2** excuse a word listed in any report of the document. **R4** ignores `stranded`. **R5** accepts any prefix of a run, so a revert of only its tail passes in a read. **R8** under load sees only whole words run together. Spaces are not judged there.
- **Y3** never judges a list that is `whole` with a machine `unreachable`. **Y4, U4** count an incomplete or failed sweep as "either outcome".
- **O3** excuses exit 1 of any backup or restore after any damage. **Y6**'s `in_touch` is skipped on a busy computer. **S1** under load is judged only on a wholly cut-off machine.
- **D7**'s "the file again" reads `repeated` from the last retry, so it passed in seed 7104 although the first try made second runs.
- A story that gives up is no failure. **T7** is not looked for in the load.
- `drills_steps.py` races only copies of one step, never different steps, has no agent's steps, and does not judge what `sparing` or a Ctrl-Z does. Most finds lie there.

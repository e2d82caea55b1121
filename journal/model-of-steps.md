# One model of steps

## The problem

An undo must lift its own revert and the equal ones that raced or repeated it, and no other. Three scripts showed undos that lifted a colleague's revert.
We had a model already, in `retract-sync/tests/take_backs.rs`, and it passed. It wrote the same levels as the engine, so it had the same faults. It also had one run, and no restore, span or second try.

## The model

`retract-text/tests/steps.rs` knows no levels. Each run and step has a list of decisions, and the last one holds whose own step is not out. An undo's decision goes last,
unless someone has since found the thing turned back and decided anew. Then it goes just before theirs.

Stories are made of a revert by name or by span, a sweep of two runs, the take-back of any step's author, the undo of any step, and the restore of any version.

| Stories | Failed before | Fail now |
| --- | --: | --: |
| Up to four steps, each sent once or twice | 984 | 0 |
| The same, with the second tries arriving last | 984 | 0 |
| Up to five steps, sent once | 1,206 | 0, with the allowance below |

The first column is by the model's first form. That misplaced a second undo of one step, and so counted some stories wrongly.
No story failed only because a step was sent twice. Besides the known faults, the model found [one of three steps](bugs/restore-shares-its-level-with-later-reverts.md),
and the known ones again where the two reverts name the run differently.

**The allowance.** In 61 stories of five steps, a run that was reverted both by span and whole stays out where the model has it back. In a typical one the last step undoes an old undo,
which takes the run back under its other name. None brings words back, and the test requires that.

## Options

Only the last was built. The others were played through on paper.

| Option | Against |
| --- | --- |
| The undo of a cancelled step writes nothing | Undoing the cancellation then brings back a revert that its author has undone. |
| It only cancels the step again | It shares that level with the first cancellation, so undoing that lifts both. |
| New levels alone: a fresh revert goes two above a cancelled one, and an undo stops below any higher level | Two reverts that race, of which one has seen a cancelled one, get different levels. Undoing the lower would leave the other, against the fourth promise. Stored reverts keep the fault. |
| **New levels, and the undo asks what each later step had seen** | It reads the history, but only where a later step has written on the same target. |

`reversal.rs` is now the one place that says what an undo lifts. For stored reverts that share a level with a cancelled one, the undo writes the level below.

## Wrong guesses

- I first judged "found it turned back" on the later revert's own target. For another name of the same edits that is always true, so one undo no longer lifted both names. 120 stories showed it.
- A stale redo writes a level that changes nothing, and was taken for a new decision. Only the seeded stories of 24 steps showed that.

## Not done

The plan was also a `Level` type, and one `StepState` as all that the service sees. No failing story came from the service's folding of copies, so that stays as it was.
The model does not cover races between different steps. `take_backs.rs` still does, with levels.

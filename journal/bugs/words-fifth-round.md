# Wrong words after a revert: the fifth round

The author of these fixes shrank the failures of 3,000 plain and 1,000 full stories from seed 1,000,000, and the lost words and wrong choices of 3,000 more.
The largest root was [races](known-14-revert-races-an-edit.md). The stories are the last of `retract-traffic/tests/stories.txt`, and each failed before.
The fixes were not switched off one by one. [testing.md](../../docs/testing.md#generated-drafting) has the counts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A typed word was lost at an undo | Anything that a run wrote passed for part of a value that it had once changed | `Sight::is_typed_with` |
| A redo deleted a word that a colleague had changed | The claim excused no withdrawn deletion | `hold_changed_values` |
| `quot employee l`, or the word vanished | New text went between the hidden letters of a changed word | `Gap::out_of_word` |
| A word vanished after its ending was retyped | The claims of the mend's first keys were not found again | `bearing::near` |
| A restored word stayed away | A later cut in others' later words counted as the run's original | `sort_cuts` |
| `GrantExceed` for two racing spellings | A hold on the next blank left out the soft space | `space_between` |
| Keys and a splice left different spaces | A hop passed for an edit that can be taken back alone | `blanks::turns` |
| The settlement `keep` gave `ume` or `-except` (K13) | It judged only the seams of its result | `Survey::mending` |
| `original` joined words or doubled a space | Its base lacked the repairs of other reverts, and it trusted readings that never stood | `Lens::repairs_others`, `restoring_around` |
| `original` deleted a colleague's sentence | [K3](K3.md) | `Survey::sides` |
| A held word that `original` returned outlasted every revert | It came back for good, and not with its claim | `Survey::showing` |
| `places` left out a word | Of two reverts' entries with one name, only the first was listed | `View::report` |

**Cost.** No format changes. A spot's outcomes read each value that `keep` would bring back. Speed was not measured, but the bounds of `tests/work.rs` hold.

**Tried in vain.** A correction that `original` deletes keeps its claims. An operation that can be outvoted may not release others, and a release beside it would outlast a lost vote.
Asking the version before the revert how a word read made previews differ from their reverts, and reports differ between replicas.

**"Expense cease".** Its two sentences stay away by rule 4, since the lawyer deleted their paragraph. `retract-traffic/tests/struck.rs` now demands that reports list them, and that `original` returns them.
That showed another fault, which is open: they return without their line end.

**Left, and not tried.** `open.rs` has the stories. A hyphen across a hidden original (known-16), and a revert in the middle of a word, need text to move under a caret.
Most other differences between keys and splices come from claims that a row of backspaces makes on its way. The limit of 768 hidden characters stands.

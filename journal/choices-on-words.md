# Choices and settlements under the rule for words

## The problem

A choice used to be a rewrite: it read the passage through several lenses, and stored which slots to keep, cover and delete, with soft spaces and words written again.
The rule for words ignores keeps and covers, so all of that was wrong once the engine switched. It also had five known faults. Text that `original` brought back was pinned, so it outlasted the revert of the run
that wrote it, or lost the holds on it. Values were joined, a space was left behind, and a passage with 4 million characters of others' text was refused.

## What is stored

| Decision | Stored | Options that lost |
| --- | --- | --- |
| `keep` | The passage's edits stay in effect, as in earlier releases | Pins on each mark as it acted, which the model had. A pin cannot keep a move or a Ctrl-Z, it needs a force among the holds, and it froze the holds of third runs. |
| `original`, `restore` | Marks that are off: the passage's, and its corrections' | Taking back the corrections' whole operations needs nothing new in the rule. But one splice can cut three sentences of which one must return, so the way of typing would matter. |
| `remove` | The reviewer's own deletion | Turning off the marks that wrote the words, which the model had. That ends their holds, so the original returns, and `remove` of a kept value would be `restore`. |

So the rule gains three sentences. A mark that a standing choice names does not act. That beats every hold but those of keys that saw the choice, and of words that it saw and left. An atom with such a mark is not merged with one that has none, unless they are of one row and the choice saw both.
Nothing is pinned *on*, so what returns is again just text with its writer's marks, and three of the five faults cannot occur. Spaces are derived, and there is no window, which ends the other two.

Which of two racing choices counts is unchanged. Each sight of a region works that out with the same code as a checkout.

## Which marks are corrections

That is the origin's policy, so model and engine share one function, `retract_prose::choosing`. It reads slots and their marks, and no atoms.

- **From atoms,** as the model did, it differed from the manual: a cut sentence did not come back whole, since only atoms that overlap the passage counted. It also needs a region's reading, and the atoms were being redesigned in the same hour.
- **From slots** it walks outwards from the passage to older text that shows, and takes whole rows. A row is no correction if it had not seen the cut of the older text between it and the passage.
  The risk is half a word. The walk ends between words, and a word hold catches most of the rest.

Stories of the judge that the model failed, with all ingredients, from seed 0. The rule itself was being changed meanwhile, and fixes within a row were not measured apart.

| Policy | Stories | A word formed | A choice wrong | Spacing |
| --- | --- | --- | --- | --- |
| First draft | 900 | 80 | 100 | 12 |
| `keep` holds only steps in effect; a row that the passage saw half typed is a correction as a whole; `remove` deletes spare spaces | 900 | 52 | 30 | 1 |
| Instead, the keys that finish a half-typed word are no correction; a sentence stays whole also if the run changed a word in it | 900 | 45 | 19 | 2 |
| `remove` writes the derived space beside it; a sentence counts as whole if it was when typed | 600 | 5 | 11 | 0 |
| Rows go on past slips and reverted text; from seed 1,000 | 900 | 6 | 7 | 1 |
| A half-typed word is left however it was typed. **Unseen,** from seed 77,000,000 | 1,500 | 3 | 4 | 2 |

Six of those last nine have a choice or a settlement in them. `choice-wrong` is then 0.27% of stories, against 0.46% before (44 of 9,600). **The target was none, and it is missed.**
I read them afterwards, and made four more changes whose effect is not counted: a passage is dated by its first lasting step, a key's caret is after its letter and not after a space that it had to write,
the model chooses sites together across 12 characters as the product does, and atoms of one row merge across a choice.

## Readings and outcomes

A reading used to be foretold by a lens, which stated the rule a second time and could not follow a move. Now the decision is written to a copy of the document, and the patches are the reading.
Decisions more than 64 characters apart share a copy, so a report takes three copies however many spots it has, and never over 12. Past 12, near decisions share one too, and a reading can then include a part of its neighbour's.

The other way is to alter a region's plain data and read it again, with no copy. That would be quicker in a big document, but a move needs a checkout, so it would be a second mechanism. It was not built.

## Wrong guesses

- **A row that straddles the passage's first edit is later as a whole.** A row goes on for as long as the caret stays, so that deleted words typed minutes before the run. Leaving the one word errs on the safe side.
- **A plain deletion is enough for `remove`.** A key that makes two letters neighbours has joined them, so deleting a word between two derived spaces formed `Periodnetwork`: about 40 of 900 stories.
- **Rows can be found from what is in effect now.** Backspacing over text that was hidden then, and is not now, split the row, and half a word came back. Only text that no level bears on may part a row.
- **Atoms that differ in a choice must never merge.** A row of deletions that runs out of the sentence is taken back in part. Its half-done word at that point then counted as written, and held its letters: `$87,850Kword`, in 2 of 1,000 tangled stories.
- **A run has few choices.** Each region passed all of them, which is quadratic for a revert of 20,000 contested passages. They are indexed by their edits now. A report also listed them once for each line: 173,000 steps for 100 passages, and 5.9 million for 800. It now keeps that list.

## What it costs users

- A word that someone's whole sentence has parted is no longer written again in the reviewer's name. Its halves stay as that author left them.
- The places of an undo can only be left, as before. The model could settle them, and no longer does, so the judge tries fewer settlements on it.

## What is left

| Fault | Shown by | A way on |
| --- | --- | --- |
| `keep` can show words that were hidden only through a hold of another passage of the run, or of a long paste | The model's judge, seeds 1,295, 115 and 77,000,120 | Keep with a passage the run's edits whose holds bear on it |
| `restore` can leave a letter where two people typed in one word, or where it takes back a part of a long replacement | Seeds 1,452 and 77,000,598 | Check the walk's ends against the rule's atoms at the origin, and widen it to whole atoms |
| Settling with `keep` uncovers a word that a race formed | Seed 232 | It may be lawful, if it is marked. The judge reads the kept edit as out. |
| After two reverts and no choice, one backspace hides twelve more characters | `outcomes_are_true_after_later_edits_in_tangled_stories`, with `FIRST=387 TANGLES=1` | It is the rule's. The key ends a hold. |
| The tests of tangled stories take minutes each | `tests/restoring.rs` | Over half of their time was reads of regions, and a quarter rehearsals |

The cost of a rehearsal's copies in a document of millions of operations has not been measured. `examples/reports.rs` times it. A sweep still plans each take-back twice, once to see whether that is slow.

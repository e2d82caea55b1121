# Checking each turn's own result

## The problem

[The counts](counts-after-the-second-fixes.md) had 3 breaches of the four rules in the 6,000 stories that the engine had been mended on, and 25 in 6,000 others. So the rules were to hold by a check of each result, and not by one more fix for each seed.

## What the breaches were

All 28 were shrunk, and so were the 12 in 2,400 further stories from seed 85,000,000. Each was read with its operations, its slots and its reports. The labels are a model's. A story can be in several rows.

| Kind | Stories | The engine's | The judge's |
| --- | --: | --: | --: |
| `choice-forms` | 14 | 14 | 0 |
| `unmarked` | 5 | 3 | 2 doubtful: `51.%` as one word, and a slip of a blank that a colleague saw |
| `letter-hidden` | 10 | 4, and 2 doubtful | 4 |
| `silent` | 11 | 0 | 11 |
| `uncontested` | 7 | 2 | 5 |

`silent` already holds by construction: `review/audit.rs` lists every departure from slots and marks. The judge was left as it is, so its false alarms are in every count:

| False alarm | Seeds |
| --- | --- |
| The entry is at the word's own slot, but the judge expects it in another sentence, after its own was emptied or parted | 71002943, 84000017, 84000316, 84001974, 85001290, 85001654 |
| A race leaves a hyphen alone, someone deletes that, and the ledger misses the deletion | 84002131, 84002522, 85000441 |
| It takes one writing of a spelling for another | 71002612, 84001497, plain 84001087, plain 84000344 |
| It does not know that a deleted paragraph keeps text away, or that a span is part of a held replacement | 84001636, 84001563 |

## What checks a result now

| Check | Where | Gain, in shrunk stories |
| --- | --- | --- |
| A settlement's verdict is on the text that its last mend left, over all that it changes. Before, parting a seam was the last step, and made new words unseen. Three causes in `written.rs` went with it. | `whole_words.rs`, `sparing.rs` | 7 of 9 that formed a word, and 3 of 5 that had not been seen |
| A revert with choices is made on a copy. Where two characters touch for the first time, it gets a soft space. | `repairs/parting.rs` | With the sparing of hops, 3 |
| After any turn's repair, a word that is only written words in a row is parted. It asks `written.rs`, and not the lives by which the tiling went. It hides nothing. | `repairs/parting.rs` | 3 |
| No repair hides a standing hyphen, or a letter of the edits that a revert leaves | `repairs/tiling.rs` | 1 |

[Two](bugs/choices-form-words-in-unseen-stories.md) [files](bugs/turns-lose-or-join-words.md) have the single causes.

**Cost.** `retract-bench engine` has the same digest. Its revert took 6.7, 5.9 and 7.1 ms before, and 6.0, 8.2 and 5.6 ms after, on a full machine. It crashes under callgrind, in rustix's probe of the vDSO, so its instructions were not counted.
In four plain stories, where most reverts are tangled, reverts took 165.0 million instructions before and 177.4 after. Undos took 141.6 and 141.3, edits 298.5 and 299.1, and reports 3,223 and 3,199. A revert with a choice also costs a copy of the document.

## The counts

The machine was full, so neither count has its planned 6,000 stories, and those from seed 71,000,000 were not counted again.

| Stories | Break a rule | Compared with 7cb9202e |
| --- | --: | --- |
| 2,200 with every ingredient from 85,000,000, mended with in view | | 113 faults before, and 107 with all but the last few changes. Of the six new ones, five were then mended, and one is a doubled space in place of a formed word. |
| 1,200 with every ingredient from 91,000,000, unseen | 4 | Each failing story was played on the old engine, and has the same faults there. One has an unmarked word too. Stories that only the old engine fails were not looked for. |
| 1,200 plain ones from 91,000,000, unseen | 3 | The same faults there |

That is 7 in 2,400, against 25 in 6,000 before: too few to show a gain. None is traced: `choice-forms` 91001045, `unmarked` 91000616, `silent` 91001136 and plain 91001142, `uncontested` 91000050, `letter-hidden` plain 91000472 and 91000611.

## What does not hold by construction

Rule 3 holds only as far as `written.rs` tells written words rightly, and the trial of a revert can only add spaces. 91001045 still breaks it.

Nor do `letter-hidden` and `uncontested`. Claims hide those letters, and a turn must hide some: after `30`, `60` and `45`, with both taken back, the undo of `45` hides a `30` that showed. To tell that from a wrong hiding is rule 4 of reverts itself.
A test that needs no heuristics (the claim's author touched the replacement or both its sides, or typed the original back) would by our reading catch one of the hidden words and one that stays. It was not built. Each such word is in the report.

## Wrong guesses

- Ending every hold on both sides of a parting blank, after a turn, let go of a true hold while its author typed on. That was `edit-differs` in 2 of 2,200 stories, and no shrunk story showed it. The hold must have come with the joining.
- Parting every seam that nobody wrote made a second revert read otherwise than the first, where the end of a passing claim had left `most,pays`. What has shown with no edit to begin it is left alone.
- Parting racing words in the trial made `keep` differ from `exact` in a passage that had no choice (85001740).
- Taking every lone hyphen for loose turned `-based` into `based` (85000200).

# Edits pass over old drafts

## The problem

The edit rules read hidden text up to some fifty bounds, and text that stood taken back counted. After twenty drafts a typed-back `not` was doubled, and a clause returned inside the next.
The rules read drafts for one reason: an undo could bring them back, and an edit writes its holds against that in advance.

## Options

An earlier trial, on 600 dense stories of which 34 had a fault:

| Option | Faulty stories | Deleting a clause among 100 drafts, in millions of instructions |
| --- | --: | --: |
| As it was | 34 | 5,664 |
| Lift all bounds | 34 | timed out |
| See no draft | 64 | 22 |
| See the drafts of the latest four reverts | 34 | 1,334 |

None of those mended the undo of a revert that edits had not seen.

## What we do

- An edit *watches* the eight runs that were last taken back, in Lamport order, so all replicas agree. Its walks pass over all other drafts (`rules/drafts.rs`).
- The undo of an unwatched run judges each site for the later edits there, and writes their holds (`rules/earlier.rs`).
- New text is placed among standing text without any draft. Drafts decide only between places that are equal but for an undo.
- No draft ends a paragraph.

`retract-traffic redrafted` plays a story in a new document and after drafts, and undoes one of those afterwards.

| Stories that differ, of 1,000 | Before, 2 drafts | After | Before, 20 drafts | After |
| --- | --: | --: | --: | --: |
| In a text | 1 | 1 | 3 | 2 |
| Only in a report | 1 | 0 | 5 | 0 |
| An old undo is not exact | 1 | 0 | 1 | 0 |
| An old undo hides a later word | 0 | 0 | 0 | 0 |
| An old undo differs from that of a lone draft | 1 | 1 | 6 | 8 |

We mended by those seeds. Drafts that reword a whole line were added afterwards, and on 1,500 stories in two real contracts 7 texts and 2 reports differed after 20 drafts. Three of those texts have since been mended.

`count` on the Bonterms and Series Seed contracts, from seed 83,000,000, which we had not looked at:

| Stories with a fault, and those that break the four rules | Before | After |
| --- | --: | --: |
| 1,000 with every ingredient | 48, 4 | 50, 5 |
| 600 plain | 17, 1 | 17, 1 |
| 120 aged | 21, 0 | 22, 0 |

The number of the edit rules rose in between, which changes some stories. That alone gives the fifth breach. Two dense stories came from this change, and pass since the last fix of hops.
The whole count was not taken again after that, and the one more aged story is not traced.

## What failed

- **Watching four runs.** Of 100 aged stories 16 had a fault and not 19, but two were new: an old undo that raced an edit showed both spellings. Eight makes that rarer. It is still open.
- **Judging all later edits at the undo.** One that had watched the run and held nothing was judged again on a later state, and hid the run's words. Now only edits since the run went unwatched are.
- **Repairs that did not see the holds.** They hid an empty line that a hold hid too, and so joined two paragraphs. The holds are now supposed first.
- **Never showing a draft's line end.** At the short end of a text it can be the only one: 4 of 1,500 paragraph stories joined two clauses.
- **Letting standing work decide every hop.** Keys that went on after a revert then changed sides, in 2 of 1,000 dense stories. It decides only where the window leaves text out.
- **Covering drafts one by one.** Each asked for the cuts around it, past all the others: 6.5 million steps to delete a clause among 200 drafts. One answer now serves a row of drafts.

## Costs

Replaying `sveltecomponent`, which has no revert, takes 1.4% more instructions in a debug build. Passing over drafts is cheap but linear. Steps before that last fix:

| Drafts | 0 | 2 | 20 | 200 |
| --- | --: | --: | --: | --: |
| Twenty keys | 412 | 3,970 | 18,379 | 108,542 |
| An agent's word | 166 | 187 | 1,934 | 10,786 |

So the aim of twice a new document's cost is missed by far.

## What to try next

1. Let the tree jump over drafts, as `tree/skipping.rs` does over idle slots, and let digests leave out unwatched deletions. That removes the linear part.
2. Have a server write an old undo's holds for the edits that raced it. Then no run need be watched, and an edit costs what it does in a new document. The same would serve two old drafts that are both undone, which now show side by side.
3. Pass over the markers of reverted moves, and over drafts in `review/`, whose line repairs still count them among 20,000 slots.

## What its tester found

Two wrong texts are new with this design, and both need a draft with eight later reverted runs. One take-back of an author can be enough for that.

- An edit is out while the old draft returns, and then comes back itself: `is not not liable`, with no mark (`revert_two_undos_double_a_not_after_a_sweep.py`). The undo writes holds only for edits that are in effect.
- The old undo races an edit: `60 45 days` (`revert_old_undo_that_races_an_edit_shows_both.py`).

The second point above would mend both. We keep the design, since the bugs that it mends needed only two drafts and a plain revert.

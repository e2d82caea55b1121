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

## The first design: watch eight runs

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

## What its tester found

Two wrong texts are new with this design, and both need a draft with eight later reverted runs. One take-back of an author can be enough for that.

- An edit is out while the old draft returns, and then comes back itself: `is not not liable`, with no mark (`revert_two_undos_double_a_not_after_a_sweep.py`). The undo writes holds only for edits that are in effect.
- The old undo races an edit: `60 45 days` (`revert_old_undo_that_races_an_edit_shows_both.py`).

The second design mended both, and was undone.

## The second design: watch none, once there are many

This is 25ab741e, as it stood up to bd3202a2. It is [no longer in the engine](#why-it-was-undone).

Watching eight runs made an edit judge eight sites, and passing the others was linear. Both grew in the documents that are busiest. Now:

- Once more than eight runs of a document have been taken back, an edit watches none. Until then it watches all, as before.
- Whoever brings a draft and a later edit together writes the holds: the undo of either, a redo, a revert of part of the later run, or a server after a race.
  `rules/meetings.rs` finds the pairs, and `rules/returns.rs` steps back to the edit's own version and judges there.
- A keep no longer excuses each draft's deletion, and a deleted paragraph no longer covers each draft in it. Both wait for the undo too.
- The tree remembers which fragments and subtrees are only drafts, and walks jump them (`checkout/tree/drafts.rs`). Digests leave out the deletions of drafts.

### Costs

Steps, in the tests' tree of four fragments a leaf. Up to eight drafts are watched, so the dearest edits are now those with eight.

| Drafts | 0 | 2 | 8 | 9 | 20 | 200 | 600 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Twenty keys, before | 412 | 3,970 | | | 18,379 | 108,542 | |
| Twenty keys | 412 | 4,019 | 11,180 | 784 | 918 | 1,104 | 1,103 |
| An agent's word, before | 166 | 187 | | | 1,934 | 10,786 | |
| An agent's word | 166 | 187 | 591 | 290 | 525 | 659 | 748 |
| Deleting the clause | 1,368 | 9,394 | 42,549 | 8,022 | 11,896 | 17,248 | 17,740 |

After 1,000 reverted moves of the clause the three take about 1,000, 170 and 10,000. With the jumps and the shorter digests turned off, six aged stories gave the same changes and reports.

The cost is flat from about 200 drafts on, but the aim of twice a new document's is still missed. A step is a fragment or a mark, and a new clause is one fragment, where drafts have cut ours at every word.
The rest is spread thin. Of the deletion's 17,000 steps `value::spots` has 3,400 and `bearing::claims` 2,400, and the jumps themselves 2,300. Of the keys' 1,000, the first key has 400, since its place is chosen with and without drafts.

The undo pays. With two later edits in the clause:

| Drafts | 2 | 20 | 200 |
| --- | --: | --: | --: |
| Undoing the oldest | 3,307 | 12,127 | 65,128 |
| Undoing the latest | 2,580 | 2,296 | 9,188 |

Those were counted with no run ever watched, and not for the first design. Stepping back to an edit costs as much as the history since that edit, once for the whole undo.

### Faults

`count --aged` on the Bonterms and Series Seed contracts, from seed 83,000,000, has a fault in 17 of 100 stories, and had in 22. We mended by those seeds.
From seed 84,500,000, which we had not looked at:

| Stories with a fault, and those that break the four rules | Before | After |
| --- | --: | --: |
| 300 with every ingredient | 23, 2 | 21, 2 |
| 150 plain | 1, 0 | 1, 0 |
| 80 aged | 14, 0 | 9, 0 |

No seed has a new fault, and the aim of half is missed. Most dense and plain stories revert fewer than nine runs, so only the aged ones say much about this design.

`redrafted` from that seed is about as it was. Of 500 stories none differs in a text after 2 drafts and one after 20, and one of 40 does after 200. No report differs.
An old undo differs from that of a lone draft in 1, 5 and 1 of those, and did in 1, 4 and 1.

### What failed

- **Judging at the present, with the draft supposed out.** Of 600 dense stories 40 had a fault and not 35, and of 100 aged 40 and not 22. Later edits had overwritten the words that were a hold's reason.
  At the edit's own version it was 29 aged, and 20 once `keep` no longer trusted a double space that stood only between two keys.
- **Holds that outlast their draft.** Their keeps showed a third run's reverted words, and undoing the undo was not exact. A hold now needs the draft's edit too.
- **A server that judges all edits near a race.** It found holds that the same steps in turn do not write, so the text depended on the race. It judges only what the undo had not seen.
- **Watching none from the first revert on.** On random stories it is as good: 34 of 600 dense and 20 of 100 aged. But 12 of the stored stories, which each once failed, end otherwise, and so did 3 stories of `paragraphs`.
  Four of the 12 have a fault: twice a piece of the draft's word shows after a race, once a hop is missing, and once an undo between two keys hides the draft's word.
  We had no time to mend those, so young documents still watch. **Documents with many drafts have these faults**, now also for their latest drafts. To see them, make `has_many_drafts` always true.
- **Moves that see no drafts.** A sentence that had been added to the last line, and reverted, stayed behind when that line moved. A move has all drafts in view.

### What to try next

1. Let the undo also write the claims on values and the soft spaces that edits have left out. `value::spots` and `spaces::missing` are functions of a sight, so `returns.rs` can call them. Let a hop look at drafts.
   Then no document need watch, and the rules about undos in `blanks.rs`, `spaces.rs` and `bearing.rs` can go.
2. Jump over the markers of reverted moves. `markers_between` lists them all, so deleting a clause still grows with the moves: 5,100 steps after 200, and 10,000 after 1,000.
3. Pass over drafts in `review/`.

### Why it was undone

A tester had ten minutes with it on real peers. Each of these needs only nine reverted runs anywhere in the document, and then hits the latest draft, which the first design gets right. None was marked in `places`.

| Case | Result | Likely cause |
| --- | --- | --- |
| A draft adds a prefix or an ending, and someone replaces that word. The undo races that, or both are undone in turn. | `160 days`, `unexcusable`, `750 0 dollars`, in 10 of 10 | The undo writes no claims on values. |
| A restore brings the draft back while someone edits there. | `is not not liable` | `raced_holds` finds no draft for a restore. |
| An edit that raced an undo arrives after 64 more turns. | The same | Holds now depend on `Crossings::MOST_TURNS`. |
| It arrives after a partition with 100,000 edits elsewhere. | The same, 3 of 3 | `MENDING_STEPS` runs out, and the race is dropped. |

An undo of one word after 200,000 edits also took 118 ms, and had taken 8 (one run each). Undoing the latest revert is ordinary, and undoing one that eight others follow is rare. So the old bug was the smaller.
`revert_latest_undo_among_many_reverts.py` has the first two cases, and fails on 25ab741e.

The counts had not shown this, since few stories have over eight reverts and then a prefix or a race. The last two rows are the deeper lesson: a server's repair after a race is bounded, so a hold that only it writes is no promise.

The next attempt should keep that commit's jumps and its meetings for old drafts, and still watch the latest. Then no case gets worse than it is, and the cost is flat at that of the watched drafts.

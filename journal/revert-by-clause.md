# A revert by clause takes what the redline shows

## The problem

Six known issues were about one thing: a run moves a clause and rewords it, and a revert of that clause loses the line or shows it
twice. The engine stores such a line as a deletion and an insertion. `review/{reordering,likeness,halves,sections}.rs` (977 lines)
paired the two by their wording, with thresholds for rare and common words. Each round of fixes moved the threshold, and the next
check found a line on its other side. No threshold can be right, since a moved and rewritten line is the very same change as a
deleted line and a new one.

A seventh had another cause. The selection read the redline, which hides a passage that reads as it did before. Such a passage can
still have deleted a word that others wrote in between, and that word stayed away.

## Options

Each was tried on real peers, on 1,747 one-line clauses in 1,000 generated whole texts that are rich in moves, with no preview.

| Rule | Wrong | Asked | Asked where no line came, went or moved (of 664) |
| --- | --- | --- | --- |
| Pair lines by wording (ff5ea87e) | 187 | 41 | |
| The passages in the clause, never asking | 371 | 0 | 0 |
| Ask if a move ends there, or one passage adds a line and another removes one | 27 | 403 | 2 |
| Also if one adds or removes a line and another deletes words (**chosen**) | 2 | 605 | 2 |

The last 2 are a move that gives the same text as two rewrites in place. Nothing can tell those apart.
The port of that trial (`clause_passages/tests.rs`, another generator) has 1,704 clauses: 735 asked, 3 such moves, none wrong.

## What the first version of the rule missed

- **A line without its line end.** A comparison can write a new line's words in one passage and get its line end from a move
  beside it. Counting line ends called that passage a change within a line, and seed 627 of the reordering test lost a clause.
  A passage that fills a whole line now counts as a line.
- **A heading that moves.** If a section's first clause goes above the heading, the comparison moves the heading, which is shorter.
  The changed word is then in no way part of the move. So `related` holds every passage between a move's two ends.
- **`previewed` is a version, not a selection.** Selecting again at the present takes words that the agent streamed after the
  preview, or another clause that has got the number since. So the passages are read at that version. Stepping the checkout back was
  not enough, since the run's later edits then showed as passages that were taken back: the target is cut at the version too. For the
  same reason a dry run selects and previews on one copy. Comparing versions and trying again would never end under a streaming agent.

## Asking less

Four drafting stories revert a clause with no preview, and all four were asked: a clause is deleted while `New York` becomes `Texas` in another, or a clause is moved
and nothing else happens. Neither can lose a line. So a phrase of up to three words that is its line's only change is no half of a line, and a move is in doubt only if it
is larger than the clause or has related passages. Only sizes are read, still no wording. In the ported trial the questions fell from 735 to 723 or fewer, with nothing wrong.
What this gives up: a line that is moved over another which differs from it in one short phrase counts as a deletion and an amendment.

## What is still refused

Where a whole text reorders clauses without renumbering them and changes them too, 1,476 of 4,149 clauses go back at once, all rightly. For 269 the selected passages
with up to two related ones do not give the old clause, and for 72 the redline shows the change under another clause, so the revert says that nothing changed there.
That is 8%, against under 5% refused by the pairing of lines. A first version of this test skipped all those, which a checker found.

## The invariant

Each edit of a run is in exactly one passage (`tests/partition.rs`). The test found one exception in 2,000 stories: a paste over
other words is one edit, and is listed both as their deletion and as a move. The two stand at one place so no revert by clause can part them.

## Costs

A revert by clause that is in doubt and has seen no preview takes a second call. A dry run by clause, and a revert that names one,
now always copy the document, as the reordered ones did.

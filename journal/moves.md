# Moves

## The problem

A cut and a paste wrote the text anew. So a revert left an agent's words in a moved clause and reported them removed, and a
colleague's typing stayed behind where the clause had been.

## The replicated rule

The rule came from a model that had compared six designs. Slots keep their order. A move writes markers, which cut that order into
pieces, and the shown order is a permutation of the pieces. `checkout/arrangement.rs` has the rule, and `tests/oracle.rs` has it again as a
slow program. The model's figures are not repeated here, because the engine was not run on its histories.

The model found a slot's piece by offset, and broke ties at a piece's edge by comparing with markers. The engine keeps one number for
each leaf, the count of markers before it, and counts the rest within the leaf. That has no ties. It costs a pass over those numbers for
each new marker. Two Fenwick trees map offsets, and a document without markers has neither.

## A paste takes its cut back, and then moves

The model marks a paste's range in the version that was cut. That needs a second checkout in the middle of a draft. The engine
withdraws the cut, which shows the text again at its old place, and then writes an ordinary move of that text. So a request, a drag, a
paste and an agent's renumbered line share one writer, and a paste back to the same place needs no markers. Supposing the cut withdrawn
tells beforehand whether the result will be the plain one. If a concurrent move has parted the cut text, the paste is written as a copy.

## Two people delete the original of a copy

The paster's deletion withdraws the copy and moves the original, which the other has deleted, so the clause was gone. Writing both
deletions as the move would fix that, but a revert of the second person would then remove the first one's copy. So the second deletion
keeps the copy instead. An agent's copy is not kept, since a revert must take it.

## What failed

- **Fragments joined by their numbers.** Two slots that one run wrote in a row, and that were neighbours, had always been parent and child.
  A slot that leans can be its neighbour's sibling. Fragments now join only if the first has a right child. This was found by reading.
- **Soft spaces under the first word.** In the seeded histories of `tests/moves.rs`, a word typed at the start of a line ended up on another
  line, twice. Once the word had gone before a hidden soft space and the opening marker after it. Then the marker, after such a space, had
  become a child of the first word and no sibling of unseen typing.
- **A new reason in `check`.** Skipped and overtaken moves were first marked `moved`, and then `unread`. The drafting cases refuse both: the reasons are
  fixed, and a sentence that only stands elsewhere has been read. They are now kept places of the kind `stranded`.

## Limits

- Each move that arrives or flips rebuilds the permutation, so taking in a history costs the square of its moves.
- An author's earlier run, and another person's copy, are looked for among the newest 256 runs.
- An agent's first half is looked for in its run's last 10,000 edits.
- The checks at a distance do not see a move, so a revert of one raises no `numbering` mark by itself.

# The list of a moved Word paragraph

**Problem.** A paragraph's end names its list, so a clause that moved from a schedule into the body kept the schedule's count.

| Option | Outcome |
| --- | --- |
| Give it a new end that is like its new neighbours' (3fd71641) | Undone in fe7ac374. The old end held a section break, and the new one belonged to the mover, so another's revert left an empty clause. |
| Write an addition there and a deletion here | Not built. It has both of those faults, and colleagues' edits and bookmarks stay behind. |
| Store the target's list with the move | Not built. It is exact for a move by name, but a cut and paste, a move by offsets and a rewrite name no target. |
| **Work it out from where the paragraph stands** | Nothing is stored, so reverts, undos and merges need no rule, and every way to move is covered. |

The first numbered line of a move looks at the lines right before and after it, and stays in its own list if either is in that. Otherwise it goes up to the nearest list that numbers its level alike, past lettered or indented lists
that belong to a clause, and no further than a title. Its sub-clauses and later copies of it follow. It keeps its style, and takes the indent of its new neighbours.

Only the moves of runs that began at format level 2 count, so the versions that 0.6.0 has sent keep their numbers. [The first rule](bugs/word-moved-clause-in-a-mixed-cluster.md) went by the edit rules.

**A wrong guess** was that the layout alone would do. `renumber` predicts numbers before an edit is written, and left `Section 2` where the clause had become 3. The rule therefore works on a list of entries that both can make.

**Limits.** If all its new neighbours are deleted, the clause counts in its old list again. A move that comes in a reply is a deletion and an insertion, so its new number is only listed.

**On real contracts.** Of 136 seeded moves in six files, 23 get other numbers than in 0.6.0, and each of those is now in sequence (model-labelled). All 136 read alike in their export, and return with no entry.
One was doubled, `b. b.`, because the next paragraph's own list starts at b. A clause that lands right above the first paragraph of such a list now joins that one.

That only moves the fault if a third list follows with a fixed start, as one of 386 further seeded moves showed: `4. 4.` became `7. 7.` An added or deleted clause does the same, and so does Word.
Shifting those starts was rejected, since no tracked change can express it, and Reject All would give other numbers than the base. So an export warns, and sending needs `confirm` unless the first file had that very fault.

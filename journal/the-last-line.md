# The last line of a text

A [paragraph owns the line ends after it](paragraphs.md), but the last one often has fewer than the others, or none. Lines that moved to or from there took the ends
before them, and so another paragraph's. Three scripts showed that. The paragraph stories did not, since their texts end with a full gap.

With `--short-end` they do not, and their work begins near the end. Then 237 of 1,500 stories had a flaw, against 2 of 3,000 without.

| Option | Why, or why not |
| --- | --- |
| A replicated rule that hides the last line's surplus ends | It would end every case. Not built: each offset, patch and stored text would have to know of it, under a new format level. |
| Every edit at the end writes the missing ends, and hides as many | Worked out, not built. Two people who add a last paragraph at once would share a line until a server repairs it. A paragraph that brings the ends before it needs no repair for that. |
| A repair in the revert alone | Ends that have moved away with another line cannot be shown again. New ones would double when two reviewers revert at once. |
| **Only a move writes and hides ends, and a revert shows or hides ends that are there** | No end leaves its line, so keeps and covers are enough, and two of those equal one. |

## What each part gained

Stories with a flaw, of 1,500. The rows from the third on are half of a count over 3,000, by the [stricter judge](paragraphs-under-their-headings.md), which also tells the text's very end (`Tail`) from a gap within it (`Blank`).

| With | Stays | Joined | Split | Misplaced | Blank | Tail |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 12 | 19 | 6 | 35 | 165 | |
| Moves that take their own ends, also by hand; the revert's repair; a deleted last line covers its hidden words | 3 | 3 | 1 | 11 | 71 | |
| The same cover however the line was erased; a server's repair of a gap that a race has left short; the rules for headings | 0 | 6 | 0.5 | 9 | 22 | 48 |
| New last lines follow their Enter; a comparison keeps a last space with its line; a cut heading is known in either spelling | 0 | 7 | 0.5 | 4 | 8 | 50 |
| New last lines lean after a racing sentence; Backspace and Delete take the last of equal ends | 0 | 2 | 0.5 | 0 | 4.5 | 46 |

The parts of one row were not measured apart.

## What went wrong on the way

- The server's repair first showed every hidden end that the new paragraph's writer had seen, also where her paragraph had brought its own. It now counts those that she had directly before it.
- An end that a move has written counted as one that parts an older line, so later edits were not turned past it.
- The two line-end edits of one move were traced as one passage, which spanned all the text between them. Reviews now pass over them.
- The tester's moves between the first line and the last still joined clauses. A request spells those as three steps, which moved the ends before the line. They now pad the end too, and the engine writes them as one move.
- The revert's repair took words without a line end at the end of a text for a short last line, and hid the end above them. It now asks what each run there has seen.
- Deleting the last line first also covered the next hidden line, if the same run had once deleted a word of that. The drafting judge found it in 2 of 2,200 stories. The run must have deleted that line's last words.
- A repair by a server could also hide the surplus at the very end. It was left out: a typist who has not yet seen it presses Enter behind the hidden end, and her next paragraph lacks its blank line.

## What is left

A race at the end can leave one more blank line at the very end of the text. That is nearly all of `Tail`. In other stories a gap is uneven or two paragraphs share a line.
Of 3,000 fresh ones from seed 5,000,000, 111 had `Tail`, 25 `Blank`, 11 `Joined` and 1 `Misplaced`. By then an Enter was no longer turned past a colleague's last one, which costs some.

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

## Every gap is fitted, by reverts and by servers

The next round read each of those stories slot by slot. They had nine causes, and none needed the replicated rule. That rule was weighed again: it would end the kind,
but every draft, lens and snapshot would have to know of it, and stored texts would still need the code below.

| Cause | Showed as | Fix |
| --- | --- | --- |
| A cut of the last line takes the ends before it. A server gave those back to a racing new line, whose own then ended the text. | `Tail`, 108 of 111 | The server also hides as many at the end, so the text ends as the cut left it (`raced_gaps.rs`) |
| A sentence's first letter sorted as a sibling of its own space, and after a racing new line | `Joined` | At a line's end it goes on from that space (`rules/leans.rs`) |
| An Enter after a last space went behind hidden words, and the next key hopped back in front of them | `Joined` | One rule in `rules/place.rs` for the key and the hop. It replaced a special case in `sections.rs`. |
| The repair of a join believed a version in which keys were only on their way: Delete has joined the lines, or a typed line has no Enter yet | `Joined` | Only where those keys end counts (`repairs/lines.rs`) |
| An end that a move had brought with its line was taken for another run's, so a second move took it away | `Joined` | It is that line's own (`rules/turns.rs`) |
| The repair of a join showed a move's padding and the old ends too | `Blank` | At most one gap |
| The fit gave up where another repair had acted, and believed versions that did not have the line at all, or lay between two keys | `Blank` | It runs last, on what the others leave, and asks only versions with words of that line (`last_line.rs`) |
| A line after a line that was deleted meanwhile had both its own ends and the older ones | `Blank` | A server hides the surplus |
| Undoing a move took its line out of a later move of the same line with other ends. A paragraph stood below an older one whose heading returned. | `Misplaced` | Both are marked (`review/headings.rs`) |

| Stories with `--short-end` | Joined | Misplaced | Blank | Tail |
| --- | --- | --- | --- | --- |
| 3,000 from seed 5,000,000, before | 11 | 1 | 25 | 111 |
| The same, after the first fixes | 0 | 1 | 1 | 0 |
| 15,000 fresh ones from seed 7,000,000, then | 8 | 9 | 22 | 1 |
| The same, after a second pass over those | 1 | 1 | 13 | 2 |
| 3,000 that no fix had seen, from seed 9,000,000, before | 9 | 0 | 14 | 101 |
| The same, after | 2 | 0 | 4 | 0 |
| The same, after the fixes below | 0 | 0 | 4 | 0 |
| 3,000 that no fix has seen, from seed 11,000,000 | 1 | 0 | 4 | 0 |

The fixes of one pass were not measured apart.

- **The stories from seed 9,000,000 had two more causes.** A sentence that was added after a last space went past a hidden line end (`rules/place.rs`). And Backspace through the last line covered its hidden
  sentence only if no other hidden line stood before it, so that sentence returned alone in 2 stories (`rules/struck.rs`).
- **The objection to hiding a surplus at the very end** was a typist who goes on behind the hidden ends. The repair of a join or a short gap now also overrules a server's own cover, and a test types through that.
- **Which ends to hide.** Hiding the last ones left that typist's text one short. Hiding the first ones cost four more uneven gaps and a misplaced paragraph. So the first repair takes the last, and later ones the first.
- **Not built: writing a new line end** where no hidden one is at hand, which is most of the `Blank` that is left. Two reverts at once would write two, and two reverts must equal one.
- **A first mark read the rank of every line after restored text,** which a test of a report's steps caught. It now does so only below a heading.

# One reader for passages and reports

## The problem

Three pieces of code read a place, each in its own way: windows through a *lens*, which stated the rule of what shows a second time; a trial of formed words, which
guessed at bursts of keys; and a skim for passages of over 4 million characters. None knew the rule for words. The first report on that rule had only a bare `kept`.

## The design

| Question | Answer | Why |
| --- | --- | --- |
| Where does `kept` come from? | The tree's flags: the target's slots that stand otherwise than its level says | They are the verdict of the function that decides the text, so the two cannot differ. That also serves the reverts of earlier releases, and keeps the names of their places. |
| What is a passage? | As before: whole edits within 12 old characters, in one clause | A site is too small to read, and finding sites costs a replay. IDs that clients hold stay good. |
| Where does a past page come from? | Slots, if no level newer than the run bore on it. Otherwise the rule, on a few hundred slots around it. | An edit changes the page by its splice alone, so only a level can make the two differ |
| What is `merged`? | A value that no atom began, or two whose edits raced. The rule is asked only about tokens with a race, or whose letters a level has pieced together. | It is the model's definition |
| What is stored for a line? | Strips, with cells as mere numbers | Hidden text takes no room by its length, so long passages need no second reader and no limit |
| Which lines are read? | Those with an operation that the run had not seen, and that had not seen the revert | Both sets come from one pass over the graph each |
| Who holds a kept word? | The nearest later edit that saw it otherwise than its level says | The rule knows, but asking it costs a replay. This can name a neighbour of the true holder. |

The replay has no fences. Its range is counted in slots, so it is the same on all replicas, and it can be wrong only if a hold comes from over 256 slots away. It never decides any text.

## What was tried

Times are from a machine with a load of 40 to 100 on 32 cores, with assertions on. `cargo run --release -p retract-text --example reports` repeats them.

| Step | Result |
| --- | --- |
| Reading each report from fenced regions, as the first version did | Dropped unbuilt. In much-edited text one region is the whole document with all its past, and a redline needs no rule where nothing was reverted. |
| Replaying wherever the version had any level | A redline of 30 passages took 442 ms after 25 reverts |
| Leaving out hidden text that is older than the run, and not counting old levels | 1.7 ms after 20 reverts |
| But still replaying for an old held word or a soft space | The second run in one clause took 3 s to report. Old text showed then if it shows now or the run has cut it, so this needs no replay either. |
| Asking the rule about every held word | A report in a worn document took 6.6 million steps. Asking only where a typed row is torn, with a margin of 256 slots and not 1,024: 4.6 million. |
| Letting choices pass over text that was dead before the run | 663,000, against 311,000 in a new document |
| Not asking the rule about two words that a derived space parts | 375,000 against 165,000 |
| Passing only racing runs to the search for `merged` | 3% |
| Noting in each segment of the graph from where on it has seen everything | Alone, little: `places` on a laptop with one edit of its own took 4.1 million steps, against 490,000 on a server. I had guessed that the long walks end in a yes. |
| With that, answering no at once for a change on which nothing had built | Under twice the server's. It was not tried alone. |
| Sifting later edits once for each revert | 1 ms a revert at 25 reverts, and growing with their number. What was written with the revert in view matters only if it still shows, so one index of the page serves all. |

## Wrong answers that this ended

| Fault | Cause |
| --- | --- |
| `places` left out what an undo kept | It read only reverts that stand. An entry now counts as settled if its maker saw the run stand as it does now, which is the same test both ways. |
| A word was in a report and not in `places` | Two reverts had entries that begin at one slot, and the shorter was listed. Or a held word joined an entry that counted as settled. |
| A card counted a pasted or undone cut as deleted | It counted withdrawn edits |
| A paste over words was in two passages | The deletion and the move are one edit. The deletion's operations are now a passage by themselves, as if the words had been deleted first. |
| An original was listed after its replacement | New text now goes before what it cut. A hidden original is listed where its replacement begins. |

## Reverts by clause, after a run has reordered clauses

Of 4,149 clauses, so many had no right choice among the selected passages and any two related ones:

| Change | Without a right choice |
| --- | --- |
| None | 341 |
| The lines that a moved clause loses go with it, and lines added to a clause stay in it where the next one has gone | Not counted: one clause was taken wrongly without a question |
| Also ending a clause where it ends in the present text | 247. That end is before its blank line, and so before a deleted last line. |
| Ending it where the next clause begins | 92 |

Those left that I read have a line that was moved and reworded, which is a deletion and an insertion by rule.

## A place belongs to the revert that stands

The judge found settlements that did not read as their spots had promised, in 2 of 5 stories. I guessed that decisions which are rehearsed on one copy disturb each other, but a copy for each changed nothing.
A part of a run had been reverted and brought back, and then the whole run was reverted. The older, undone revert claimed the place, so the settlement was tied to a level that was even, and did nothing.
`places` and settling now leave such edits to the revert that holds them.

## What is left

| What | State |
| --- | --- |
| 22,000 lines in `retract-text` without tests, from 33,000 | Missed: 29,200, of which review has 4,700 |
| `places` with 400 reverts in 4,000 characters, in 50 ms | Not measured: making that document did not end in 24 s of processor time. With 60 reverts it takes 46 to 83 ms at a load of 160. Its steps grow no faster than the reverts, but each revert still passes over all later segments of the graph twice. |
| A revert of 2,000 edits with 20 corrections and its report, in 10 ms over HTTP | Missed. In the engine, after 100,000 keys and at that load, the revert takes 2 to 4 ms and its report 24 to 48. A third of the report sifts the 80,000 later keys, and a quarter rehearses outcomes. The example did not build its 3 million keys in 40 s with assertions on, and `compare`'s `report` has no corrections yet. |
| `a_report_reads_no_text_that_was_dead_before_its_run` | **Fails:** 356,000 steps against a bound of 331,000. Outcomes are rehearsed on three copies of the whole document, which cost 112,000. Rehearse on the passage's region, with the choice as one more key. |
| A choice in a passage of 500,000 characters | It is right, but takes seconds, since the rule replays all of it. Two tests in `tests/reporting.rs` take minutes on a busy machine. |
| The judge's `unreported`, `unlisted` and `merged-unmarked` | Not yet shown to be 0. The product had 3, 4 and 3 in 300 stories before the mends above. The model does not mark a word that is formed when an undo comes in the middle of typing it (seed 2993). |
| A typed line, and the same run's replacement of the next line's first word | Still one passage if that word is backspaced and typed key by key |

## Why there is no crate `retract-review` yet

The reader needs fragments, marks, standings, the graph and regions, which are all private to `retract-text`, and choices write operations and step a copy of the checkout.
A crate would make all of that public. The work budget is still a thread-local, since the graph and the links spend it from inside a read. Both want a narrow read-only view first.

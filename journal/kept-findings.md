# A revert reuses its preview

The code is `review/{ground,shelf,recalled}.rs` in `retract-text`, and the test `tests/shelved.rs`.

## The problem

A review did the same work three times. The preview planned the repairs and made the report. The revert planned them again, on the event loop, and its receipt made the report again.
Then the receipt stepped the text back and forth ten times to learn whether anything had changed since the preview. All of it grows with the hidden text in the clause:
the sixth run in one clause cost 5 to 14 times what the first did.

The profile was flat, so tuning promised little. No function had over 10% of any step.

## Options

| Option | Outcome |
| --- | --- |
| Keep results until the document changes | Not built. Someone is always typing in a busy document, and that is where it matters. |
| Keep findings by passage | Not built. A passage's margin ends at its neighbour, a word is judged by 400 characters around it, and spots gather across passages. Each would need a rule of its own for when it is stale. |
| Keep them for all of a revert's lines, until a change comes near | Chosen. One rule serves repairs, marks, spots and `moved`. |
| The same with one stretch for each group of lines | Dropped on paper. An edit can tie far parts into one passage, and a deletion in the gap can join two. One stretch from the first edit to the last is sound, and shifts by one number. |

**The rule.** A *ground* is the text from the first slot that the edits bear on to the last, with their lines, 48 characters on each side, and whatever else the review has read. Each later change has a *reach*: what it wrote and marked, what it releases or inherits,
what needs it, and the whole of any run that it decides about. If no reach meets the ground, what was found there still holds, at a shifted offset. A move always counts as near. So does a run that had stopped before the edits and goes on, wherever it has worked,
since reviews treat such runs as old. Breaks at a distance, pasted words and headings depend on the whole text, and are looked for each time.

**Copies.** Reviews run on copies, so the shelf is shared. It holds local numbers of slots, which mean the same only while a copy has gained nothing. A copy uses its original's shelf at exactly the length at which it was made, and one of its own after that.

**From a preview to its revert.** The preview's findings serve the report only if the revert is the first step that ever named the run. Otherwise older repairs and choices come back with its level, which supposing does not follow.

## What each part gained

18 reverts of 2,000 edits, six in each of three clauses, with 20 corrections each. Means in ms of a core, on a very busy machine. The digest of all changes, previews and reports stayed the same.

| Step, after a preview | Before | After | By |
| --- | --: | --: | --- |
| The revert, on the event loop | 9.6 | 1.0 | Kept repairs. What is left is turning the text, as each replica does. |
| Its report | 34 | 6.7 | Kept findings. Three quarters of the rest are breaks at a distance. |
| `moved` | 7.9 | 0.5 | `is_undisturbed`, which reads the changes since and no text |
| `places`, a second time | 442 | 70 | Kept findings |
| The preview | 56 | 58 | It now works out two grounds. |

On three peers of six cores at 50,000 edits a second, a previewed revert's write then took 0.4 ms at the median, and 13 ms for the slowest 1%. Those are probably the ones that someone had come near.

## A revert with no preview, among much hidden text

In recorded typing, most words have erased letters between them. To learn that a place needs no repair, the plan asked of each hidden stretch there since when each of its operations had stood.
`repairs/newcomers.rs` turns that round. It lists the runs that have come since the edits began, or that later work bears on, and passes once over the fragments around the edits, looking only at their chains.
Only stretches near such a run get the close look. A gap of over 256 stretches used to count as disturbed whoever had written it. Now it does only near a newcomer, so a revert there can write fewer conditional repairs. No digest showed that.

| Each by itself, ms of a busy core | Before | After |
| --- | --: | --: |
| The revert of 2,000 edits in 300,000 recorded keys, beside 80,000 of six others | 55 to 98 | 14.5 |
| The same, finding each stretch directly and not by looking ahead from the last | 13.5 | 10 to 10.6 |
| What a replica needs to turn the same text, which is the floor | 3.3 to 5 | |
| Its cost in an aged clause with 20 corrections, where little is spared: the search's share of the revert | 18% | 23% |
| A lens tells by the chain that an operation is out of effect: a preview | 47 | 41, within the noise |
| The notice of a revert, which each replica makes before it tells its clients | 0.42 | 0.21 |

**Those first two rows do not hold for the code as it is.** Following the later work costs a step for each of its strokes. Among 80,000 keys of six typists in one spot, that took `a_revert_does_no_work_in_proportion_to_history`
to 430,000 steps, against its bound of 300,000. So the search now runs only if others have made at most 20 operations for each span of slots that the edits touched. The case in the table has more, and takes 41 to 73 ms again.
With less later work the search can only cost less than it did there, but that was not timed. To win both, index the releases and decisions by time, so that plain later edits need no reading.

Skipping the marks of chains that no newcomer has marked gained nothing that showed (14.5 to 13.5), and was taken out.

A report names the changes of those whose words it lists. In a busy document each lies in another block of hashes, which a copy must hash again: 18% of all previews and reports at peak. The shelf now remembers those names. That gain was not measured.

## What stands in the way

- **A preview takes about 45 ms,** and an undo's report 32. Both are surveys with a flat profile. The preview surveys twice, before and after supposing the revert.
- **A tally takes 6 ms,** since it reads every passage of the run.
- **A revert that nobody previewed, or that someone has come near,** holds the event loop for 1.4 to 21 ms, by the clause's age. It is given up at 400,000 steps, and took 20,000 to 137,000, so a step is about 100 ns on a busy core.
  A limit of 3 ms would send most of them to a worker, where they would wait longer than they now take.
- **`places` in a short, much-reverted text** gains only while nobody types. Every ground there is the whole text.
- **Opening and copying** are as they were. A copy of the 300,000 keys takes 6 to 9 ms, in the tables of marks, releases and standings, which are not shared.

## What I got wrong

- The first margin was 512 characters, which covers the widest reader. But people type in the next clause, 20 characters away. Now the three wide readers say what they have read (`Past::note_reading`), and a new one must too.
- The first version took a preview that was made *after* a revert for the one before it. That preview knows of no revert, so it reported an edit that had been made with the revert in view. The seeded test found it in its seventh story. 1,200 passed after the fix.
- Tracing passages cuts a scene's stretches, and breaks at a distance depend on those cuts. So findings from the shelf must cut them in the same way.

## The editor

It asks with `skip_report`, shows the receipt, and asks again with the same key. It does not find out first whether a peer knows the field, since a call can move to another peer at any time.
On `bad_request` it asks without, and any real fault comes up again. A receipt used to be read a second time in case a rival's news had overtaken the reply. Now it is followed before its report is asked for, so no news can fall between.

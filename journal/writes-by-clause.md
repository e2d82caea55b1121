# A write by clause deletes only what its writer has read

## The problem

Six plain uses lost text. An agent rewrote the first page of a long clause, and 42 of 160 definitions went. A `[` before `12. Fees` made
clauses 13 to 23 items of 12.3, so deleting 12.3 deleted 24 KB. A list with `1.` on every item did the same. A rewrite took the opening
of a comment, or a link's definition. Each earlier fix had added one more look that makes a line doubtful. But the outline is a guess, and the
write trusted it: no list of looks can be complete.

## Options

| Design | Why not, or why |
| --- | --- |
| A hash of the clause that every rewrite of more than a paragraph must send | Sound, but refuses every released program that deletes a clause with its sub-clauses, also in an intact contract. A read of clause 14 would not cover a rewrite of 14.2, and a hash says nothing about a first page. |
| The peer remembers what it served | A retry on another peer would get another answer. |
| Comparing wording to tell what was read | The 160 definitions differ in two words each, so any 118 of them "hold" the wording of all. |
| **The stretch that was read, as offsets (chosen)** | Covers pages, parents and whole texts with one rule, and needs no state. |

What is dropped is measured on the steps themselves: they are played on a copy of the text in which each letter names its paragraph.

A caller that sends no stretch gets the one that the numbers prove (`Extent::certain_end`). If 13 follows 12, all between is 12. If 13 is missing,
only 12's first paragraph is. MCP has no session, so it carries the stretch in the `version` that it hands out with a text. An agent's habit
(read, then rewrite with that version) needs no new argument, and a version from `outline` proves nothing.

## The outline

| Change | Mends |
| --- | --- |
| A number after the first begins no list inside a decimal clause | A lost heading swallowed all later clauses |
| A line that is set like an outer list has left the inner one | All ones; a deleted item above a nested list |
| A number that its list has nowhere else is a member, in any order | A moved clause left the outline |
| A `1.` that has a `1.1` is no item | A second series of clauses nested in the first, 30 at a time |
| Numbers behind brackets, notes and tags count if the sequence expects them | The damaged heading itself |

Wrong guesses. `1:` as a number made 30 clauses of a schedule's empty rows, so it needs a caption now. Taking any capitalised word with a counting
number for a level would have read every language, and also `Year 1` and `Option 2`; it is a table of words. Renumbering every list as Markdown does would
rename the clauses of plain text that has a gap, so only lists that write one number throughout are counted.

## Figures

`tests/damage.rs` damages one heading, then tries six rewrites and a move on every clause. In long contracts it takes the clauses that changed, and a twentieth of the rest.

| | 1,000 generated | 15 real, 100 damages each |
| --- | --- | --- |
| Rewrites | 86,610 | 110,100 |
| Changed text outside what was read | 0 | 0 |
| Said nothing of what was read, and dropped words that had been another clause's: first version | 117 | |
| After treating a repeated list as a lost parent, and parting paragraphs at single line ends | 27 | |
| Now | 0 | 5 |
| Untouched clauses that left the outline or sank in it | 57 of 13,653 | 122 of 113,658 |

The 5 are three damages, one of them `PPENDIX C`. Not counted are Markdown sections whose heading's whole line was deleted: every reader takes those for a part of
the section above. The clauses that leave are nearly all the one other item of a list. The labelled outlines are as right as before, 13 of the 15 at hand.

The six Word files were also turned into Markdown by pandoc, which makes a heading of many a whole paragraph. Of 44,130 rewrites there, none left what was read, and 19 that did not say so
took another clause's words. It was over 60 until `x# “Term”` and `## lower case` counted as damaged headings. A stray `<!--` hides all up to the end of the next comment, as it does in Markdown, and caused most of the 417
clauses, of 74,592, that left those outlines. So a comment of several lines is dropped only by one who has read it.

Of the 1,168 clauses of the intact contracts, the deletion of 30 is refused to a caller who has read them, as before. It is 74 for one who does not say so, and a move
is refused for 48, against 30. The outline of 935 KB takes 15.7 to 16.8 ms, against 11.8 to 16.9 (three runs each in turn, on a busy machine).

## Later: no `read` means that nothing was read

We had kept the numbers' proof for callers that send no `read`, to spare released programs. A reader who had not written it would not call the 5 losses above a limit: a guess must never cause one.
So such a caller now drops only a clause's first paragraph, and the special case is gone. A released program that deletes a long clause gets a 409 that names the field to send. The real contracts now assert 0.

## The editor

`web/src/editor/outline/` repeated these rules by hand in 750 lines. It is gone, and the editor asks its peer. It asks only after a change within 100 characters of a
line's start or over a line's end, after a pause, and at most once a second. The price is that new headings do not show while it is offline, and that a page which
is loaded offline has no outline.

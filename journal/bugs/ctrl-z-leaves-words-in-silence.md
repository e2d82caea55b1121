# A Ctrl-Z or a repair left words in silence

**Found by** the reviewer of the release, in generated stories, and then by the judge's kind `silent`: 61 of 3,000 stories with every ingredient.

**How it showed.** Lee changes `30` to `60`, Kim makes `605` of it, and Lee presses Ctrl-Z. The text rightly stays `605`, but nothing said so.
A word that a repair hid outside the reverted run's own text was in no report either.

**Cause.** Reports are worked out from a revert's targets. A Ctrl-Z has no report, and a repair can mark any letter near the run.

**Fix.** `review/audit.rs` needs no account of why: a character departs if it shows without a writer in effect or against a deletion in effect, or the other way round.
`places` lists each departure that no revert's report has. It looks only at what edits wrote or marked that were ever taken back, and at what their repairs marked.

| Option | Why not |
| --- | --- |
| A pass over the whole text | It costs the document's size, and the search in steps would have to follow every Ctrl-Z that changes no text |
| A full report for each Ctrl-Z, with choices | Each reads whole lines, and a document has thousands. These places can only be left, or edited by hand. |
| Changing the text when the audit fails | Three earlier trials added about as many faults as they mended |

**Test.** `retract-text/src/tests/audit.rs`, and nine stories of `retract-traffic/tests/stories.txt` that the new kind failed.

**Cost.** None for an edit, a revert or its report. `places` looks up each stretch of what was taken back once more. That was not timed.

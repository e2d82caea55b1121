# A line end that stood taken back ended a paragraph

**How it showed.** A tester of reverts split a paragraph and took that back. From then on, half of it returned after a lawyer had deleted all, or returned in
two places after a move. Generated stories also showed a false `beside` mark, and a repair that showed such an end beside the paragraph's own.

**Cause.** Five readers took any hidden line end for an end: `struck.rs`, `parts.rs`, `ranks.rs`, `review/headings.rs` and `repairs/lines.rs`.

**Fix.** Each finds the paragraph without drafts. A deletion then still covers the drafts in it, and a move still takes them along. A repair shows a draft's line end only if there is no other.

**Test.** `a_break_that_was_taken_back_ends_no_paragraph` and `a_story_reads_the_same_after_drafts`.

**Cost.** Deleting a paragraph reads its hidden text twice.

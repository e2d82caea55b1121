# `keep` and `original` did more than their preview showed

A tester of the core found it, with no fault.

**How it showed.** Someone edited between a dry run and its revert. `keep` then held edits that the preview took back, and the reply said that nothing had `moved`. `original` deleted a sentence that the preview kept.

**Cause.** Choices were worked out on the present text. A later deletion can join two passages or bring an older correction against one, and typing across a full stop makes a whole sentence part of a correction.

**Fix.** `review/previewed.rs` steps back to the previewed version, and notes which edits got which choice and what `original` left showing. At the present, each choice applies only to those edits, and `original` deletes nothing that the preview kept.

**Failed tries.** Sparing all that the preview had not deleted left text that was hidden then and came back later. Holding `original` to its old extent did the same where the run had written on, so that applies only to joined passages.

**Tests.** `review_choice_outgrows_its_preview.py`, and the last three of `choosing`. One compares 2,000 stories with the same revert made before the edit.

**Cost.** If anything was written since `previewed`, the passages are traced twice, and those changes are stepped out and in. A passage that was not contested in the preview gets `exact`.

# A rewrite doubled a clause's heading, or added an empty numbered paragraph

A tester of the clients found four ways: a page break in the heading, a typed `(a)` behind an automatic number, a longer title in a Word heading, and a
run-in title with a small letter in a text. A sweep of real contracts found two more: `**14. Term and Termination.**` with another word for "and", and
a replaced first word that went before its line's page break. It also found a refusal of one new word in a short line.

The old heading was put in front whenever the new first line did not *look* like a heading, and for Word that was judged on a spelling with numbers and marks
that the writer never had.

`page/first_line.rs` now asks whether the new first line is the old one, as the writer had it. If so the text is taken as it is. A heading that is added keeps its
objects, and brings no number. In a text, a title that shares the old one's words is a title however it looks (`is_retitled`).

Tests: the two of `retract-peer/tests/api/word/rewriting.rs` on clauses, `a_longer_run_in_title_replaces_the_old_one` and `one_other_word_in_a_short_line_changes_only_that`.

The tester of this fix found a fault in it: the new body `English Law` replaced the heading `Governing Law`, since it had as many words and shared half of them.
One line in the place of a title and its body is now a body (`word_short_body_replaces_its_heading.py`).

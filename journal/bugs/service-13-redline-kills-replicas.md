# service-13: one redline killed all replicas

**Cause.** A window has a cell for each character, hidden ones too, and nothing bounded their number.

**Fix.** A review holds at most 4 million cells. Past that, a redline and a revert with choices are refused with 413, after a sum over the run's stretches. The run can still be taken back whole.
Its report then has `kept` in full, and marks each line that others came near as `unread`. The search for formed words reads only the ends of a long hidden text.

Windows by fragment were not built: a text of many short clauses needs nearly every cell anyway.

**Tests.** `service_redline_kills_all_replicas.py`.

**Cost.** A run of 4 to about 30 million characters had a redline before, at 550 MiB for each 9 million, and now has none.

**Second try.** The script passes on a release build. Renaming a party throughout a real contract, repeated to 4.1 million characters, has a redline. At 6.2 million it gets 413,
although such a redline worked at 099a588.
A higher limit was considered: at 11 million cells, three reviews at once would come near 2 GiB again.

**Third try.** Lines that touch are one zone, so a rename throughout was one window. `survey/pieces.rs` cuts a zone of over a million characters between passages, by counts that all replicas share.
A redline, a preview and a revert with choices hold one piece at a time. A report holds only the pieces that others have come near. A single passage that is too long for a window is read through
in short ones, which gives its texts and whether it is contested. The script's run of 45 million characters now has a redline, in under 400 MiB.

**Tests.** `review_rename_has_no_redline.py`, the last three of `reporting`, and the trial `most_edits_in_a_request`, which expects what it did at 099a588.

**Left.** Two refusals bound memory: `original` for one contested passage of over 4 million characters, and the redline of a run of over 4 million characters in over a million lines. Such a passage has no
readings, and a report marks as `unread` the pieces past its 4 million cells. Where a piece ends in the middle of a line, a correction between two passages can count for both.

**Both refusals are regressions.** Release 099a588 served both on one peer that could allocate 12 GiB: `original` for 4.8 million characters, and the redline of 1.1 million lines.
`review_original_refused_for_huge_passage.py` and `review_redline_refused_for_million_lines.py` show them.

**A passage that is too long for a window ignored its edges.** Only edits inside it made it contested, so `keep` or `original` for all contested passages silently gave `exact` where a lawyer had typed against it.
The test that would have shown it had been given another story. Edits against either edge now count: `reporting::a_run_of_more_erased_drafts_than_a_window_holds_can_be_listed_kept_and_taken_back`.

**Fourth try: both are served, on a peer of 2 GiB.** A run of over 4 million characters is cut only at the line ends where a passage can end: between two edits, before a line that starts a clause.
For `original`, `survey/abridged.rs` makes a window without the middle of each row of text that nobody else has come near, since the revert alone puts that right.
Tests: the two scripts, `a_run_of_very_many_lines_has_its_redline` and `original_gives_the_same_in_a_passage_that_is_too_long_for_a_window_as_in_a_short_one`.

**Left of those.** 413 stays for over a million clauses in separate edits, each of which would be a passage, and for `original` where others' own text in the passage, with 256 characters of each kind around each edit, passes 4 million.
Release 099a588 had no such bounds, and could run out of memory.

**One of those is a bug, and one a limit.** A reviewer of the docs tried both on 099a588, on a peer of 2 GiB. It serves `original` among 4.5 million characters of a lawyer's, so that refusal is an open regression:
`review_original_refused_among_much_of_others_text.py`. No fix was tried, since a higher bound only moves it. Asked for the redline of 1.1 million clauses, written in 550 edits, it dropped the connection without an answer.

**Fifth try: `original` is served for a passage as long as a document.** Jobs now reserve their memory, so that choice alone gets a window of 12 million cells, and runs as a large job in a history of over 4 million characters.
Ten million characters of a lawyer's take 913 MiB on a peer of 2 GiB. Beyond 12 million, hidden text included, it is a stated limit.
Tests: `review_original_refused_among_much_of_others_text.py`, and `original_is_refused_only_where_others_have_written_more_than_three_windows_hold`, which replaces the test of the old bound.

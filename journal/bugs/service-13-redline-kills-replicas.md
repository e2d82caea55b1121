# service-13: one redline killed all replicas

**Cause.** A window has a cell for each character, hidden ones too, and nothing bounded their number.

**Fix.** A review holds at most 4 million cells. Past that, a redline and a revert with choices are refused with 413, after a sum over the run's stretches. The run can still be taken back whole.
Its report then has `kept` in full, and marks each line that others came near as `unread`. The search for formed words reads only the ends of a long hidden text.

Windows by fragment were not built: a text of many short clauses needs nearly every cell anyway.

**Tests.** `reporting::a_run_with_too_much_text_to_list_can_be_taken_back_and_its_lines_are_marked` and `service_redline_kills_all_replicas.py`.

**Cost.** A run of 4 to about 30 million characters had a redline before, at 550 MiB for each 9 million, and now has none.

**Second try.** The script passes on a release build. Renaming a party throughout a real contract, repeated to 4.1 million characters, has a redline. At 6.2 million it gets 413,
although such a redline worked at 099a588. That is open: `review_rename_has_no_redline.py`.

The trial `most_edits_in_a_request` meets the same 413, and expects it while this is open. A higher limit was considered: at 11 million cells, three reviews at once would come near 2 GiB again.

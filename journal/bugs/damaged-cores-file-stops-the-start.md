# A damaged `cores` file stopped the start

- **Found by** the tester of lanes.
- **How it showed.** One bit flipped in the file. `verify` found nothing, and the server then refused to start without `--cores`.
- **Cause.** A missing file was worked out again from the roster, but an unreadable one was an error.
- **Fix.** Both are worked out again. A flip to another valid number only changes how many cores are used.
- **Test.** `a_folder_remembers_its_cores_and_loses_a_lane_that_has_left_with_nothing`.
- **Cost.** None.

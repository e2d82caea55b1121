# Deleting the oldest or newest segments went unnoticed

Suspected by the author of the fix for a lost log, and found by a tester of the store. With a segment at either end deleted together with its witness, the start logged nothing and `verify` passed.
With the witness kept the start noticed, but `verify` and `backup` passed, and the backup had 54 of 260 documents. Lists were not `whole` in our runs, but only because a restart already casts doubt on a silent machine.

Causes: nothing stored where the log begins and ends. And the reader beside a running peer skipped segments of which only a witness was left.

Fix (`span.rs`): an empty file's name has the first and last segment. It grows after a segment is durable, and shrinks before one is removed. A missing end, or a gap, is announced as a lost disk.
A name was chosen over a blob because a start must change it on a full disk too. A folder without one gets it at its first start. The reader now goes over the same segments as a start.

Wrong at first: the reader dropped the segment that is made ready for later, and with it the gap before it.

Tests: `any_segments_that_are_deleted_with_their_witnesses_are_missed_once`, `the_same_segment_is_missed_a_second_time`, `a_missing_segment_whose_witness_is_left_fails_verify_until_its_documents_are_mended`,
and `operate_lost_segment_goes_unnoticed.py`. `no_crash_loses_what_was_confirmed_or_looks_like_damage` covers false alarms.

Cost: two renames and two fsyncs of the folder for each segment, off the commit's path. Deleting only the unused next segment is reported too, since nothing shows that it was unused.

**Second try.** Deleting the `span-` file as well went unnoticed, as that looked like a folder of an earlier release. Now a first start makes `span-0-0` before it writes anything else,
so any segment or blob with a header of version 2 proves that the folder has had the file. A note in one blob was not chosen: it can be deleted too, and a full disk cannot take it.
The first name claims nothing, since after a crash the earlier release may still run and retire segments.

Tests: the first above, `no_crash_in_a_first_start_or_an_upgrade_looks_like_a_missing_span`, `a_blob_shows_that_the_span_is_missing_if_only_segments_of_the_first_version_are_left`,
and `operate_lost_span_and_segment_go_unnoticed.py`. Cost: deleting only that file, or a copy that skips empty files, is announced once as a lost disk.

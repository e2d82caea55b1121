# service-16: one long thread blocked all of a document's comments

The tester of the service had an agent write 5,000 long replies. Each list then built 300 MB on the loop, and got 429.

A thread now has a limit, of which one author can take a quarter. Merges and stored documents pass no such limit, so a thread
of three times that is listed with each author's latest replies, and `unlisted` counts the rest. Over 512 KiB of comments are read
off the loop, on a copy that shares their words.

Tests: `a_flood_of_replies_neither_shuts_out_nor_hides_anothers`, `tests/bugs/service_long_thread_blocks_all_comments.py`.
Cost: a reply passes over those of its thread.

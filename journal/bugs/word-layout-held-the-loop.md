# A large Word document was traced and laid out on the loop (part of K65)

The tester of the service saw a search hold the loop for 3.2 s after a paste of 4 million line ends. `tests/limits/routes.py`
showed the same for joining two lines: 3.5 s there, and 0.4 s in 10 million characters of prose.

`Source::of` now copies a document with many lines or operations, and traces it in the job that reads it. The check of an edit
(`word/guard.rs`) runs on a copy from 200,000 characters on. Its answer depends only on the request and its base.

Test: the trial `lines_pasted_into_a_file`. Such an edit still takes as long for its own writer.

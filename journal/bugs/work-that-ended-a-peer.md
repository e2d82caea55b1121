# service-5, 6, 10, 11 and 12: one call, or a few, ended a peer

The tester of the service found five ways past a cap of 2 GiB: a style's name of a million characters, eight redlines at once,
a Markdown table of short rows, the return of 9 million characters, and `paragraphs` of 5 million lines.

**Cause.** Work off the loop counted 3 bytes a character at most. Word work takes up to 400, and some factors multiply.

**Fix.** [Each job reserves its memory](../memory-for-jobs.md). What a paragraph repeats is bounded when it is read: a style's name,
an automatic number, the words of references, and the XML that an export copies for new paragraphs.

**Tests.** `retract-word/tests/memory.rs`, `large_jobs_take_turns_and_hold_up_neither_small_ones_nor_a_persons_revert`,
`tests/limits/routes.py`, and the five `service_*kill*` scripts of these bugs in `tests/bugs`.

The memory test also showed that a row of 65,000 images took seven minutes to compare, since each searched back over all before it.

**Cost.** A file is unpacked once more, to be counted. A return of 3 to about 8 million characters, which an idle peer survived, gets 413.

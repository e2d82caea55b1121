# scale-4 and service-8: paging ended early, or skipped a document

**How it showed.** Old copies that had been handed on used up the five rounds of a page, which then passed for the last. And an
edit moved a document to a page that had been read.

**Cause.** A short page had no cursor, and the order followed each change.

**Fix.** A page ends before the first entry that is in doubt, and has a `next`. The cursor carries the first page's time, and
later changes never raise a document's rank. A relay now keeps one place for a document, where two copies could take two.

**Test.** `lists::old_copies_that_were_handed_on_do_not_end_the_list_early`,
`documents_that_are_edited_between_pages_keep_their_places`, `scale_list_ends_early.py` and `service_paging_skips_document.py`.

**Tries.** Order by ID would be exact, but the list is documented as newest first.

**Cost.** A summary has only each author's last time, so a document can come twice. An offline edit that arrives between pages
with an older date can still move its document past the reader.

**Second try.** A document whose last author edits it again between pages does come twice:
`lists::a_document_that_is_edited_again_by_its_last_author_comes_once`.

**Third try.** A summary now keeps the times that it replaces, for an hour and up to 512, so a later page finds the rank that the first one used. There was a second cause: a
document that is dated after the slowest clock has one rank on the first page and a lower one afterwards. The cursor now carries marks of those, and a first page ends after 200 of them.
Tests: the story above, which now restarts a peer between pages, and `documents_that_are_dated_after_the_slowest_clock_come_once`.
It costs 8 bytes for each idle copy, up to 4 KB for a busy one, and a cursor of up to 3.5 KB.

**Fourth try.** The rank went by dates alone, so an offline edit with an older date that arrived between pages moved its document to a page that had been read. Each copy now
also keeps when it got each date, by its own clock, and later pages go by what it knew at the first. A copy that was merely behind would then repeat a document, so such an entry
counts as doubtful, and a copy that knew in time objects. A server that an earlier page missed may not object, and the cursor has a bit for each of those.
Tests: `stories/paging.rs` in `retract-sim`. It costs about 100 bytes for each copy, up to 8 KB for a busy one, and a second round for a page with such an entry.

**Fifth try.** A holder's clock that was set back between pages, past the first page's time, hid a document that was then edited: the copy took the edit for one that it had known in time.
A process now stamps what it learns after the highest that its clock has read in the last hour. That does not outlast a restart, so a list has a random name in its cursor,
and a young process that did not answer its first page counts nothing that it has learnt as in time.
Tests: the two `a_clock_that_is_set_back…` in `stories/paging.rs`, which skipped a document without this. It costs 17 characters in a cursor, and up to 100,000 names in a process's first hour.

A tester of the core got documents twice beside a steadily slow clock. That server ranked them by copies that it had handed on, and the objection of so old a copy did not count on later pages.
An objection that the document was on an earlier page now always counts. Tests: `a_clock_that_is_steadily_slow_repeats_no_document` and `paging_on_slow_clock_repeats.py`.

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
`lists::a_document_that_is_edited_again_by_its_last_author_comes_once` is expected to fail.

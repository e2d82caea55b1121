# more-7: MCP paged through a text that changed

**Cause.** `next_from` was a bare count, and each page was cut from the present text or list.

**Fix.** `next_from` is a string that also holds the text's version, or a digest of a list's entries so far. Later pages of a text are read at that version, with a
note if the document has changed. A list's page warns if the entries before it differ. A number is still accepted. `search` says when it stops at 1,000, and
no longer ends early where 200 short matches fit a page.

**Not done.** Refusing a page of a changed list. In a busy document `changes_since` would never reach its second page.

**Test.** `test_pages_are_of_one_text_or_say_that_it_changed`.

**Cost.** A later page of a clause fetches the whole text at that version.

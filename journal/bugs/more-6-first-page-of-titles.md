# more-6: a title was looked for on the first page only

**Cause.** `find_doc` took the first 1,000 documents with those words for all of them. It also ignored silent peers once it had one match.

**Fix.** It reads every page. If two or more peers were silent, a namesake may be hidden, so it answers `ambiguous` with the IDs that it found, unless `--stale` is given.

**Test.** `test_a_title_is_looked_for_on_every_page`.

**Cost.** More pages for a common title. With two peers down, a document must be named by its ID.

# editor-28: the download of unsaved typing had deleted words, out of order

It joined the insertions in the order of their requests. The outbox is now replayed on a text of blanks (web/src/sync/words.ts), with its
deletions, moves and others' changes in between, and what is not blank is the download.

Test: `editor-28` in web/tests/access.test.ts. No cost.

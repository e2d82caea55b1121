# wordui-7: A paste after Ctrl-Z or a reload dropped its footnote

Found by the tester of Word files in the browser.

**Cause.** The cut was remembered in memory until the first paste.

**Fix.** The undo stack says whether the cut is still unpasted. The tab stores that and the places of the objects, without the words.

**Test.** `web/tests/objects.test.ts`, under this bug's name.

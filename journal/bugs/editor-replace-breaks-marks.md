# Replace broke Markdown, and a pasted negative power became a range

Found by a tester of the clients, at 223dd08.

**How it showed.** Replacing across two bold words gave `****Charges****`, across two links nested links, and a bold word by nothing `****`. `10<sup>-3</sup>` was pasted as `10-3`.

**Cause.** Opening marks always went before closing ones, and no emptied pair was dropped. Only raised words that began with a letter or digit were marked.

**Fix.** Marks close first, like stretches join, and emptied pairs and links go. A sign counts as the start of a raised word.

**Tests.** web/src/editor/reading.test.ts, and the pastes of web/tests/writing.test.ts.

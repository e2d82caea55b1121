# The original of a moved paragraph returned in two places

**How it showed.** A tester of reverts had an agent shorten a paragraph, and a lawyer move it. If the original had over 4,000 characters, with its drafts, the revert put its start where the paragraph used to be.

**Cause.** A move took along only 4,000 hidden slots before its first word.

**Fix.** It reads back to the paragraph's start, however far that is. The bound now begins at the line end before it.

**Test.** `a_moved_paragraph_returns_in_one_piece`.

**Cost.** A move reads all the hidden text at the start of its paragraph.

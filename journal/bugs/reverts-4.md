# Words that raced their paragraph's deletion joined the next line

Also `racing-words-join-the-next-line` and K43.

- **Found by** the tester of reverts. A sentence added to a clause that someone was deleting began the next heading, a cell or the page header.
- **Cause.** The deletion takes the paragraph's own line end, and no claim of the typist's can excuse a deletion that she has not seen.
- **Fix.** A server that holds both edits writes the repair that a revert would: it keeps the line end while both are in effect. The repair now
  also looks past spaces, so a join yields to a paragraph that arrives, returns or is uncovered between its two sides.
- **Tests.** `retract-text/src/tests/lines.rs`, the two `revert_racing_*.py`, `word_our_words_in_their_deleted_paragraph_join_the_next.py`.
  The paragraph judge's `Joined` fell from 28 and 24 of 3,000 (Markdown, Word) to 1 and 2.
- **Cost.** A few look-ups for each edit that raced another, and one small change for each such race. A laptop shows the joined line until a server's repair reaches it.
- **Rejected.** Turning deletions the other way only joins the words to the line above.
- **On the way.** The main job on five peers showed that a deleter whose run closed after her first space arrived counted as having joined the lines.
- **Left over.** [An erased slip kept its line](racing-slip-leaves-a-line.md), and [the words had no mark](racing-words-are-not-marked.md).

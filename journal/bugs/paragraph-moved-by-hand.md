# A revert left an empty paragraph, or half of one, or a clause in another section

- **Found by** the judge of paragraphs.
- **Cause.** A cut of the words, Backspace, Enter and a paste give a paragraph a line end of another run, and a sentence added afterwards stood outside the move. A line typed at the start of a heading began behind hidden sections.
- **Fix.** A repair hides a line that nobody has had empty. The sentence goes inside the move. The Enter moves the typed line.
- **Test.** `retract-text/src/tests/lines.rs`, `retract-traffic/tests/paragraphs.rs`.
- **Rejected.** Restating the four edits as a move of the line would give it its old level in Word, and not that of the line that Enter made.

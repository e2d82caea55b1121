# A revert left an empty paragraph, or half of one, or a clause in another section

- **Found by** the judge of paragraphs.
- **Cause.** A cut of the words, Backspace, Enter and a paste give a paragraph a line end of another run, and a sentence added afterwards stood outside the move. A line typed at the start of a heading began behind hidden sections.
- **Fix.** A repair hides a line that nobody has had empty. The sentence goes inside the move. The Enter moves the typed line.
- **Test.** `retract-text/src/tests/lines.rs`, `retract-traffic/tests/paragraphs.rs`.
- **Rejected.** Restating the four edits as a move of the line would give it its old level in Word, and not that of the line that Enter made.

## The second fix

The judge still found a flaw in 21 of 3,000 stories in Markdown and 26 in Word, from seed 100,000. Over half had such a move. Now it is 5 and 5.

- The paste restates the cut, the Backspace and the Enter as one move of the line (`rules/by_hand.rs`). In Word it does so only if both lines have one style, level and frame.
- In any other order of those edits, a hidden last sentence at least goes along (`rules/parts.rs`).
- A line that is typed at the start of a moved one leaves that move at its Enter.
- Four of the 26 were the judge's own: it called a line blank that its writer had emptied. It now allows that one line.
- **Tried in vain.** For Word, moving the old line end and writing a new one over it, with the new line's look. That outlasted its paragraph, and left 16 blank lines in 3,000 stories.
- **Tests.** `revert_parts_a_paragraph_that_was_moved_by_hand.py`, and more in `lines.rs`.
- **Cost.** Such a paste in Word reads the document's models once.
- **Left.** Four paragraphs were put beside one that had raced the deletion of its section, and go under that heading when it returns. Two were added at the end of a section whose move was then redone.
  Three are joined after someone's own join, and one lost the text's last line end. No fix was tried.

## What a tester of that fix found

- **It caused a bug.** A hidden last sentence went along also when the words were pasted into another paragraph, and so returned in another clause. Now it goes only with words that get a line of their own.
  The test is `fixes_deleted_sentence_returns_in_another_clause.py`.
- **It missed one.** Words that were pasted back into their old place kept their new line end, and a colleague's racing move could land between the two. That paste now withdraws the Backspace and the Enter too.
  The test is `fixes_paragraph_pasted_back_joins_a_racing_one.py`.

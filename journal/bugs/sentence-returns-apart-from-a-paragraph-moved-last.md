# A sentence returns apart from its paragraph, once that has been moved to the end

- **Found by** the tester of the fixes to paragraphs. It is open.
- **Showed:** an agent deletes a sentence, and a lawyer moves the rest of the paragraph to the end by cut, Backspace, Enter and paste. The revert restores the sentence as a paragraph of its own at the old place, with an empty report. The revert of a last paragraph that was cut and pasted back says `changed: true` and changes nothing.
- **Cause:** not traced. A move to or from the end takes other line ends than any other move.
- **Fix:** none was tried.
- **Test:** `revert_restores_a_sentence_apart_from_a_paragraph_moved_last.py` and `revert_of_a_pasted_back_last_paragraph_says_changed.py`, which are expected to fail.

# A sentence returned apart from its paragraph, once that had been moved to the end

- **Found by** the tester of the fixes to paragraphs.
- **Showed:** an agent deletes a sentence, and a lawyer moves the rest of the paragraph to the end by cut, Backspace, Enter and paste. The revert restored the sentence as a paragraph of its own at the old place, with an empty report. The revert of a last paragraph that was cut and pasted back said `changed: true` and changed nothing.
- **Cause.** A move by hand was recognised only if as many line ends followed the words at both places. At the end of a text some come before them.
- **Fix.** Those count too (`rules/by_hand.rs`), and the move then [takes its own ends](../the-last-line.md).
- **Tests.** `revert_restores_a_sentence_apart_from_a_paragraph_moved_last.py`, `revert_of_a_pasted_back_last_paragraph_says_changed.py`, and `tests/last_line.rs` in the engine.
- **Cost.** Nothing.

# A rewrite of the numbered view deleted a note that the view left out (late1-1)

- **Found by** the tester of the Word fixes, with two notes of the same words. A revert of the deleted reference gave an empty note.
- **Cause.** The note counted as shown if its words stood anywhere in the new text.
- **Fix.** It counts as shown only if the new text has its whole line more often than the view has. The text's last line end stays too.
- **Cost.** Nothing.
- **Test.** `word_rewrite_deletes_a_note_that_its_view_left_out.py`.

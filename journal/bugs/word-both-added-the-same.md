# Words that both sides added showed twice

- **Found by** the tester of Word files: `Give written written notice`, with a warning.
- **Cause.** A reply is written on the version that was sent, and merged with our later edits. Two insertions are two.
- **Fix.** After that merge, their run deletes our copy (`word/agreed.rs`). Taking back either run then leaves one copy, and taking back both leaves none. If we have added more, their words move in among ours.
  The deletion is no part of `received`, so that version is still their file.
- **Rejected.** Leaving out their insertion: `received` would lack words of their file, and taking back our run would lose what they asked for. Retyping their words among ours: a run's formats are fixed when it opens.
- **Left.** Additions that only overlap, such as `prior written` and `written and signed`, [are joined](word-overlapping-additions.md).
- **Tests.** `word_words_that_both_added_show_twice.py`, and `word_words_that_both_added_stay_until_both_go.py` for the reverts and the redline.
- **Cost.** One more comparison of two versions in an import, if we have edited since its base.

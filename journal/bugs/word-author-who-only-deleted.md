# An outside author who only deleted another's insertion was not named

- **Found by** `tests/check_word.py`, in one real file.
- **Cause.** A redline had the words of its two versions, and these are in neither.
- **Fix.** `traced_pair` supposes those deletions away, and gives the words to the older text as one author's insertion with the other's deletion.
  Both runs must be open and have come from the party that gets the file, so no third party and no draft of our own gives away words that nobody kept.
- **Test.** `word_redline_omits_who_deleted_anothers_insertion.py`, which now also demands that another party gets none of it.

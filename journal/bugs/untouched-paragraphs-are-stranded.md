# A revert called untouched paragraphs `stranded`

- **How it showed.** Someone had moved the words of an agent's paragraph without their line end. The report listed all that they had passed.
- **Cause.** All text between two characters of one edit counted as put there later.
- **Fix.** Not if a move has taken just one of the two (`review/kept.rs`).
- **Test.** `revert_calls_untouched_paragraphs_stranded.py`, with three orders of the cut, Backspace, Enter and paste.
- **Cost.** Nothing.

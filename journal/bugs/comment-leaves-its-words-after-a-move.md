# A comment left its words when a move was taken back

- **Found by** the tester who checks a record against the promises.
- **How it showed.** A comment over two sentences was detached, or spread over other clauses, when the move that had brought them together was taken back, or when one was moved and then deleted.
- **Cause.** Only moves that stood and came after the comment were looked at. And offsets decided whether a move held an end, which says nothing once its text is hidden.
- **Fix.** Every move counts whose standing has changed since the comment was made, and the order of the characters decides what it holds.
- **Test.** `record_comment_leaves_its_words_after_a_move.py`.
- **Cost.** Listing comments also goes through the moves that were taken back.

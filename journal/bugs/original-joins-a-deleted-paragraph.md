# `original` joined old words to the next paragraph

- **Found by** the judge of drafting. A run rewrites a paragraph up to its stop, someone deletes the paragraph, and a reviewer chooses `original`.
- **Cause.** The choice brings back what others deleted within the passage's own sentences. The line end came only with a deleted word before it. So any words that returned into a deleted line went without one, also by the settlement `restore`.
- **Fix.** Words that return into a wholly deleted line bring the line ends that parted them from their neighbours (`review/own_lines.rs`). Two lines that someone has joined stay joined.
- **Tests.** `original_returns_them_as_a_paragraph`, and `original_gives_words_their_line_back_if_someone_has_deleted_it` with each way to delete a line.
- **Cost.** Nothing.

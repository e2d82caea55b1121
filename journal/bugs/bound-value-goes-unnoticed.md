# A value that Word fills in from custom XML went unnoticed

- **Found by** a tester of Word files.
- **How it showed.** Their control read 500, and was bound to data that said 900. Word shows 900, and we read 500 and said nothing.
- **Cause.** Custom XML was never read.
- **Fix.** `read/bindings.rs` compares each bound control with its store: text, lists, dates, boxes and the file's own properties. A first file gets a warning with both values.
  In a reply it is also an entry of `not_applied`, with a comment. The text stays as the body has it, since every release must store the same atoms for one file.
- **Test.** `word_bound_value_of_a_reply_goes_unnoticed.py`. It costs a pass over each story's nodes.

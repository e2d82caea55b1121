# Search said `whole` and lacked saved words

- **Found by** a tester: none of 12 documents was found for words saved 10 s before, while people typed in all of them.
- **Cause.** The index trails by up to a minute in a document that keeps changing. `propose` in `across/indexing.rs` added such documents only if they were eight or fewer. Otherwise it dropped them, and still vouched for its answer.
- **Fix.** An index that vouches for its answer proposes every document in which it trails. Each is checked in its present text, so a search costs more, and its pages can be short, while hundreds are being edited. That cost is not measured.
- **Test.** `across_search_is_whole_and_short.py`.
- **A test changed.** `a_damaged_or_missing_index_is_made_anew` took a full answer as proof that the index was written. It now also waits for the stored index before it damages it.

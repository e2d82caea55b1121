# known-9: the run's words that someone cut and pasted outlasted the revert unmarked

A few words, or a sentence pasted with a word added, are no move and become the paster's. The report called them `already_removed`.

**Fix.** For each such entry, `review/pasted.rs` looks in the cutter's run, 200 operations each way, for one insertion with mostly the words of the cut. If that still shows some of the run's words,
they are marked `copied`, and the entry is dropped. The words stay the paster's, as decided.

**Tests.** `review::words_that_were_cut_and_pasted_without_being_moved_are_marked_and_not_called_removed` and `known_moved_phrase.py`.

**Left.** A paste in another run than its cut is found only if it repeats five of the run's words or a whole sentence.

**Second try.** Two paragraphs that were cut and pasted over another sentence, in either order or in one request, stayed and were marked `copied`. As a whole text they are a move:
see [review-emptied-clause.md](review-emptied-clause.md).

Other tests have since [replaced](../scripts-that-cases-replaced.md) that script.

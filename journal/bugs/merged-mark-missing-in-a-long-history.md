# A formed word has no mark at the end of a long history

One cause is fixed. The documents that first showed it were not kept, so it is not proven to be theirs.

**How it showed.** At fa1e3b8, seeds 5 and 7303 of the black-box checker each ended with two words run together, as in `weyiturxhiwibewx`, and no `merged` mark in the whole document. Two edits had raced across a cut.
Nobody settled the word, and in seed 5 its halves still had two writers. Thousands of later edits and reverts had changed its neighbours.

**Cause.** A burst of keys counts as the writer of a word that stood after it and not before. If the racing edit arrives between two keys, that is so although neither wrote it.
A burst was meant to end there, but only the first and last edit of the 8 latest runs at the word were news. So the mark went when an eighth run edited beside the word, or when the racer had edited there before and after.

**Fix.** If a burst has newly seen any edit at the word, `Trial::was_written` finds the key after which the word first stood. The burst wrote it only if it did not stand before that key.

**Tests.** `formed::a_formed_word_stays_marked_however_many_runs_edit_beside_it` and `a_formed_word_stays_marked_when_a_racer_has_edited_beside_it_before_and_after`.

**Cost.** For such a burst, one more reading for each doubling of its keys. Nothing is stored.

**Tried.** Several thousand short random sequels all kept the mark. Making every edit news was not tried: it would end bursts at half-typed spellings, which would then count as written.

# Faults in choices, settling and reports

Open. Worst first. None has been tried beyond its test.

| Fault | Cause, and a way to fix it | Test |
| --- | --- | --- |
| Taking back one clause of a whole text can change its neighbour, or find no such clause (user-4) | The comparison matches words across clauses. Pair clauses by number first, and compare within each pair. | `review_clause_revert_crosses_clauses.py` |
| `restore` can join a word to a sentence that was moved in beside it (revert-2) | Probably `restoring_around` takes two cells as old neighbours although a later move's marker lies between them. | `restoring::restore_forms_no_word_with_a_moved_sentence_in_tangled_stories`, with `--ignored` |
| `original` does not bring back a word with someone's whole sentence inside it (revert-2) | Cells are only shown or hidden. The word would have to be written anew, or the sentence moved. | `review_original_leaves_parted_word.py` |
| A spot in a long passage does not name the words that `restore` deletes (editor-12) | Listing them at each spot costs spots times words. List them once for the passage. | `review_long_passage_names_no_words.py` |
| A rename throughout a text of 6 million characters has no redline (service-13) | A survey holds all its windows at once. A redline needs one at a time. | `review_rename_has_no_redline.py` |
| `remove` deletes a loose space that its outcome does not show (engine-13) | The space is outside the spot. An outcome needs an extent of its own. | `review_remove_drops_unshown_space.py` |
| The time of `places` is reverts times later history (scale-1) | Nothing is kept between calls. | `review_places_time_grows.py` |

With `TANGLES=20000`, four tests of `restoring::` failed at 1354767 that pass at their usual size: those of formed words, of readings, of outcomes, and of outcomes after later edits.
Their stories have not been reduced.

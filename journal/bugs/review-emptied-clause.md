# A revert left a clause empty, with no mark

**How it showed.** A lawyer's whole text moved an agent's paragraphs over a clause's only sentence. The revert took the paragraphs, and the sentence stayed deleted.

**Cause.** The text is as the rules say. But marks are put on sentences, and none was left.

**Fix.** `Scene::emptied_by_moves` puts an empty `unread` mark where someone's move now holds only blanks, and its run deleted other words beside it. The spot offers `keep`.

**Test.** `restoring::a_clause_that_is_left_empty_after_a_move_over_its_words_is_marked`.

**Cost.** A report looks once at each move that stands.

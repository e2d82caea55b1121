# A citation of its own sentence or annex followed another clause

- **Found by** adding a clause before each numbered clause of nine real contracts, and moving each past the next: 915 additions and 666 moves were made. Word files went in as their numbered text. A script followed each citation by a tag on its clause, and the words before each number that changed were read.
- **Showed:** in `either (a) … or (b) …, in the case of clause (b)`, the last followed an item of the list around it. `paragraph 6.2 of this Annex` followed a 6.2 outside the annex. No amount, date or cited law changed.
- **Cause:** only listed items could be meant by a bare letter, and the words after a citation were not read for a part.
- **Fix:** such citations stay, and are in `warnings`.
- **Test:** `a_citation_of_its_own_sentence_or_annex_does_not_follow_a_namesake`
- **Cost:** a renumbering holds all of a text's citations at once.
- **Not done:** 85 additions and 103 moves were refused, for a list that skips or repeats a number, or for a clause whose end is in doubt. Those were not read.

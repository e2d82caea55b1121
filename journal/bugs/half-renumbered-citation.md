# Half of a citation was renumbered, and said to be left

- **Found by** a tester of clauses.
- **How it showed.** After `add_clause`, `Sections 2, 3 and 4` read `Sections 3, 3 and 4`, and the warning said that “Sections 2, 3” was left as it is.
- **Cause.** Each number of a list was judged alone, and a warning quoted the list from its start.
- **Fix.** If it is unclear which clause one of its numbers means, the whole list stays, with one warning. If that number's clause is gone, or it may be no citation, the others follow theirs, and the warning quotes only it.
- **Tests.** `clause_half_renumbered_citation_is_said_to_be_left.py`. Three cases of `renumbering.rs` had expected words that were no longer in the text, such as “Sections 2 and 3, 2”. They now expect the number that stays.

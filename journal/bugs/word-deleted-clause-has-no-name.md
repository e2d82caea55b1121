# A revert by clause could not name a deleted clause of a Word document

- **Found by** the known issues, as part of K47.
- **Cause.** Its number is not in its text, so the outline with deleted text put back had no clause there.
- **Fix.** Deleted lines that stood between clauses are a clause, named by its first words. Its old number still does not find it.
- **Test.** `word_deleted_clause_has_no_name.py`. Open: `word_deleted_clause_has_no_number.py`.

# A revert by clause could not name a deleted clause of a Word document

- **Found by** the known issues, as part of K47.
- **Cause.** Its number is not in its text, so the outline with deleted text put back had no clause there.
- **Fix.** Deleted lines that stood between clauses are a clause, named by its first words. A number that no clause has now is looked up in the version before the run,
  and finds the passage that deleted those lines. If that holds other lines too, the clause is in doubt.
- **Test.** `word_deleted_clause_has_no_name.py` and `word_deleted_clause_has_no_number.py`.
- **What that broke.** A tester restored another clause with the same words by it. So a number finds nothing if its words stood twice, and the clause goes by its name in the redline. `word_revert_by_old_number_restores_another_clause.py` shows that.
- **Cost.** A name that is not found takes a copy of the document and an older version.

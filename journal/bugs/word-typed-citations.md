# `add_clause` in a list that Word numbers left typed citations stale (K47)

- **Found by** the known issues.
- **Cause.** Renumbering knew only typed numbers.
- **Fix.** A page carries its file's way of counting, so its clauses have automatic numbers before and after the steps, and the same reader of citations follows them or warns.
  Comparing with typed numbers also showed that a range such as `2.1 to 2.2` gained a new sub-clause with no warning, in any document. That is fixed too.
- **Not chosen.** Counting as for typed lists, which is wrong after a restart or a move into another list.
- **Cost.** A citation that was stale already follows its wrong clause, and an export no longer warns of it.
- **Test.** `word_new_clause_leaves_typed_citations.py`.

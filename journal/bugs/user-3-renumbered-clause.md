# user-3: a client edited the wrong clause

**Showed.** After a renumbering, `doc.clause("2")` gave Fees while `run.replace(clause="2")` edited the old 2.

**Cause.** Names were read at the base alone, or, if the quote failed there, in the present alone.

**Fix.** `Since::renamed` refuses a name that finds another clause now than at the base, with both clauses. Two clauses are one if most of the text that
survives of each is shared, or if they have one title and share any. The number is no evidence. A client's run then takes the refusal's version as its
base, since it could otherwise never use that name again. MCP's `edit` and `move_clause` take an optional `version`.

**Tests.** `a_name_that_has_passed_to_another_clause_is_refused_with_both`, one test in each of the Python, TypeScript and MCP suites, `user_client_edits_renumbered_clause.py`.

**Cost.** Two outlines for a request that names a clause at an old base. Such requests can now get 409 `conflict`.

**Second try.** Swaps, a move with renumbering, deletions and insertions, among titled clauses and among untitled ones that share most words. Each was refused. A moved, a retitled and a renumbered clause whose name nobody else had taken got the edit.

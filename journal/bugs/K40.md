# After a revert by clause its agent went on in the next paragraph

- **Found by** the known issues.
- **Cause.** The revert did not record its clause, so only the line was guarded.
- **Fix.** It notes the clause's two ends in an attribute, and an edit there whose base lacks the revert is refused.
- **Test.** `revert_of_a_clause_lets_its_agent_go_on.py`.

# A new clause cited another clause than its writer meant

- **Found by** the tester of the clients, as a lead. After a colleague's renumbering, `See clause 3` was saved as it stood.
- **Cause.** A stale `add_clause` gets a second chance in the present text. Only the name of its neighbour was checked for having passed to another clause.
- **Fix.** So are the first 200 numbers that it cites. The `conflict` shows each clause's present number.
- **Cost.** In that race, a citation of another text, such as `Section 3 of the Act`, also gets the conflict, and is sent again.
- **Test.** `clause_added_at_an_old_base_cites_another.py`.

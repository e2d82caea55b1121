# A quote that named one clause changed another

Found by a tester of the clients, at 223dd08, with no fault.

**How it showed.** A lawyer split Fees, so that its second sentence became Termination. An older run's `30 days` in "Fees" changed the notice period.

**Cause.** The name was checked to be on the same clause, and the words to be untouched, but not the words to be in that clause.

**Fix.** A quote with a clause, also in a move, relies on being inside the clause that has the name now. Otherwise it is placed in the present text.

**Test.** `client_quote_leaves_its_clause.py`.

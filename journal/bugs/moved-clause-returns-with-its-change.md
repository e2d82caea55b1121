# A moved clause returned with its change

Found with [generated runs and an oracle](reordered-clause-goes-back-in-part.md#generated-runs).

**How it showed.** A run changed a clause, or added a paragraph to it, and moved it to another section by quote. A revert of its old section answered 200 and put it back with the change still in it.

**Cause.** Written words count where they are, which is the new section. Only the move counts at both places.

**Test.** `review_clause_moved_by_quote_keeps_its_change.py`, marked as open.

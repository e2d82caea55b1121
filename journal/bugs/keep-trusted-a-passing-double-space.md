# The settlement `keep` left two spaces side by side

**How it showed.** In generated drafting with a past, a lawyer retyped one of an agent's words key by key, the agent was reverted, and the lawyer's word was deleted. Keeping the agent's passage gave `will  earlier`.

**Cause.** `keep` leaves two spaces alone if they have once stood so. They had, between the last backspace and the first letter. Only a key that another erasure followed counted as passing.

**Fix.** So does one that a typed key followed (`review/sparing.rs`).

**Test.** `retract-traffic/tests/stories/passing/keep-singles-spaces-that-met-only-between-two-keys.txt`.

**Cost.** None measured.

# editor-21: a revert joins a clause to the line before

Open. Not tried yet.

**How it shows.** An agent inserts a clause, and a lawyer changes one word in it. The revert keeps the clause, but takes away the line end before it, so it leaves the outline.

**Likely cause.** What the lawyer's edit holds does not include the line end that sets it apart. It belongs with [the holds](revert-5-holds.md).

**Test.** `editor-21` in `web/tests/racing.test.ts`.

# "Take back clause" did not stop the agent, and could be applied in part

Found by a tester of the editor. An agent that rewrote 2.1 to 2.5 went on with 2.3 after clause 2 was taken back. And a laptop's edit of 2.2 arrived
after the button had said "Saved".

**Cause.** The button named the passages on screen. Only a revert by `clause` waits for all saved work, and stops the agent in the whole clause.

**Fix.** `review/clauses.ts`. The button first makes a dry run by `clause`, which is refused while a machine may hold more. It then reverts by `clause`, at the dry
run's version if the run has written more there. Sending `clause` with the preview's version alone would have left that newer work, and the agent with it.

The name can mean something else than the list shows: the clause was renumbered, or holds others that are listed apart. Then the passages are named, as before.
A choice that deletes others' words is refused if the later version has other such words.

**Tests.** `web/tests/clauses.test.ts`. The first three fail without the fix.

**Cost.** One more round trip. While the run's other holders are out of reach the button is refused, as the API is. Single changes and the whole run can still be taken back.

# Offline typing was scrambled when a stale peer came back first

**Found by** a tester of the editor, in 5 of 5 runs. Two clauses were saved without the tab's own peer, and typed on in with all peers down. That peer came back first.
The new words landed in another clause, a deleted `not` came back, and the label said Saved.

**Cause.** The first guess, that the welcome replaces the text under the drafts, was wrong: they did go at their own base. The peer refused them with `missing_changes`, and since no peer
had ever had them, the editor sent them afresh, placed by a comparison with whatever text the next peer gave. That was meant for a colleague's one unsaved key.

**Fix** (`web/src/sync/rebasing.ts`). Typing is rebased unasked only if the peer cannot lack saved work and has the words that the typing lies in or beside. It is then rebased onto that very text.
Otherwise it waits. If its text is gone for good, or its author gives that up, the screen is kept as this browser's version, and nothing is sent. A waiting Ctrl-Z was dropped in the same state, and now waits too.

| Not chosen | Why |
| --- | --- |
| Never rebasing unasked | After an ordinary failover the base can hold a key that its writer never sends again. Every typist on that peer would get a banner. |
| Typing the missing clause again with the edits | Where the lost change had replaced a word, it must either delete what may be a colleague's newer work, or write `60030`. |

**Tests.** `web/tests/stale.test.ts`, `web/src/sync/rebasing.test.ts`. **Cost.** One comparison of the two texts for each such refusal.

# Unread words showed as accepted, and half a number was spared

**Found by** a tester of the editor. An agent streamed ` Late fees are $5`, Ada opened the run, it added `00,000 per day`, and she accepted. After a sparing sweep the contract said `$5`, and the card showed all the words as accepted.

**Causes.** An acceptance names edits, and a stream's edits end anywhere. And a passage counted as accepted once its other edits were out of effect, while it still quoted what all of them wrote.

**Fix.** `accepting/seams.rs` takes from the accepted edits those that hold the start of a word which the run goes on with, back to an edit that begins between words, with the deletion that made room for it.
It is worked out when the acceptance is read, since the rest may come after the click. `accepting/parts.rs` gives an open passage its `accepted_part`, and lists a spared one apart from what was taken back.

| Tried or weighed | Outcome |
| --- | --- |
| Opening the whole passage again | One cut word would lose the acceptance of pages. |
| Judging the seam in the present text | After the sweep both halves are hidden, so a second sweep would name only the later one, and undoing the first would show `$5`. It reads the origins of the characters instead. |
| Taking only the characters before the later edit | A slip that was read and then erased stayed accepted, and its claim kept the half word: `dat` of `days`. |
| Any later edit within an accepted word | That is a correction of a word that was read whole, which a sweep should put back. |

**Also.** The simulator showed a move losing its acceptance when a cut that touched it was pasted. Only what lies inside a move now counts as part of it.

**Tests.** `retract-text/src/tests/accepting.rs`, `web/tests/reviewing.test.ts`. **Cost.** For a run with both accepted and other edits, up to ten look-ups for each of the others. No edit or plain revert reads it.

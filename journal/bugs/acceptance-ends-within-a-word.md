# Unread words showed as accepted, and half a number was spared

**Found by** a tester of the editor. An agent streamed ` Late fees are $5`, Ada opened the run, it added `00,000 per day`, and she accepted. After a sparing sweep the contract said `$5`, and the card showed all the words as accepted.

**Causes.** An acceptance names edits, and a stream's edits end anywhere. And a passage counted as accepted once its other edits were out of effect, while it still quoted what all of them wrote.

**Fix.** `accepting/seams.rs` takes from the accepted edits those that hold the start of a word which the run goes on with, back to an edit that begins between words.
It is worked out when the acceptance is read, since the rest may come after the click. `accepting/parts.rs` gives an open passage its `accepted_part`, and lists a spared one apart from what was taken back.

| Tried or weighed | Outcome |
| --- | --- |
| Always opening the whole passage again | One cut word would lose the acceptance of pages. |
| Judging the seam in the present text | After the sweep both halves are hidden, so a second sweep would name only the later one, and undoing the first would show `$5`. It reads the origins of the characters instead. |
| Taking only the characters before the later edit | A slip that was read and then erased stayed accepted, and its claim kept the half word: `dat` of `days`. |
| Un-accepting a correction like any other edit | A tester found that the words which it had erased came back as accepted: `90` for a `45` that grew to `450`. A half word that replaced anything now opens its whole passage. |
| Reading the seam past erased characters, and past soft spaces as if typed | 324 and then 83 of 2,000 seeded typists left a half word. The cases that I had listed all passed, since they were at the end of a text. |
| Any later edit within an accepted word | That is a correction of a word that was read whole, which a sweep should put back. |

**Also.** The simulator showed a move losing its acceptance when a cut that touched it was pasted. Only what lies inside a move now counts as part of it.

**Tests.** `retract-text/src/tests/accepting.rs`, `web/tests/reviewing.test.ts`. **Cost.** For a run with both accepted and other edits, up to ten look-ups for each of the others. No edit or plain revert reads it.

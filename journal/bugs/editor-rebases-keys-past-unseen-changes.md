# The editor sent waiting keys as if their author had seen a revert or a colleague's edit

Found by a tester of the clients.

**How it showed.** At a round trip of 500 ms, Ana added `,000` to an agent's `$1,000` while a revert of it was on its way to her. Her screen read `$1,000,000`, and `$250,000,000` was saved, with no mark.
A number that two people retyped lost its `merged` mark, and a deletion of words that a revert had just hidden was dropped.

**Cause.** Keys that wait behind the request in flight were moved past all that was held back from the screen, and then sent with the newest version as their base. The peer took them for corrections of that text.

**Fix.** They keep their base while a change that is held back touches a word that they touch (`Mirror.meets`).

**Tests.** `web/tests/unseen.test.ts`, and "a waiting key keeps its base" in `session.test.ts`. Four scripted tests had asserted the rebase at one spot. Three now assert the same tie by the caret, and one has a space between the two typists.

**Ruled out.** Sparing two people who type at one spot: the later keys would clear the mark that the first one's race had earned.

**Cost.** While one types on in such a word on a slow line, others' edits show only at the next pause or word.

# The editor sent waiting keys as if their author had seen a revert or a colleague's edit

Found by a tester of the clients.

**How it showed.** At a round trip of 500 ms, Ana added `,000` to an agent's `$1,000` while a revert of it was on its way to her. Her screen read `$1,000,000`, and `$250,000,000` was saved, with no mark.
A number that two people retyped lost its `merged` mark, and a deletion of words that a revert had just hidden was dropped.

**Cause.** Keys that wait behind the request in flight were moved past all that was held back from the screen, and then sent with the newest version as their base. The peer took them for corrections of that text.

**Fix.** They keep their base while a change that is held back touches a word that they touch (`Mirror.meets`).

**Tests.** `web/tests/unseen.test.ts`, and "a waiting key keeps its base" in `session.test.ts`. Four scripted tests had asserted the rebase at one spot. Three now assert the same tie by the caret, and one has a space between the two typists.

**Ruled out.** Sparing two people who type at one spot: the later keys would clear the mark that the first one's race had earned.

**Cost.** While one types on in such a word on a slow line, others' edits show only at the next pause or word.

## Second try

A tester of the clients found a regression and two holes, at a round trip of 600 ms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Ben wrote `The Buyer pays. ` where Ana typed `The `. Her caret went behind his `The `, and `The Seller ships. Buyer pays. The ` was saved. Release 099a588 did not do this. | The first fix made several answers wait together. The mirror used an answer's offsets only if there was one, and otherwise a diff, which took his word for hers. The first fix had also rewritten the test against this, so that no key waited. | Each answer is matched with its own edit as it arrives (`crossing.ts`). The test has its waiting keys back. |
| `$2` and ` million` were saved as `$250,000 million`, with no mark. | The space was in flight, and `meets` looked no further than the waiting word. The peer's rules reach over a space. | It also looks at the next word on each side, within the line. |
| `,000` behind a Ctrl-Z gave `$250,000,000`, with no mark. | After a Ctrl-Z `meets` was not asked at all, so that keys would go after what it restores. | It is asked about others' changes. Only keys at the very place where the Ctrl-Z restores text are still rebased. |

**Tests.** Four more in `web/tests/unseen.test.ts`, which hold the peer's messages back and so need no timing. Scripted ones in `session.test.ts`, and 3,000 seeded races in `mirror.test.ts`.
Two scripted tests about other things had a waiting key one space from an unseen change. They now have a word or a line end between, and assert the same.

**Failed try.** I first kept whichever order of a tie gave the peer's text. The seeded test showed that equal letters can give that text with one's own in the wrong place, so the offsets must agree too.

**Cost.** On a slow line, others' edits now also wait while one types on beside the word that they changed.

**Open.** Keys at the very place where a Ctrl-Z restores text still go at the newest version, also if someone has just changed that word. At their old base they would land before the restored text
([editor-8](editor-8-keys-after-undo.md)). The right base is the Ctrl-Z alone, and the editor does not know the text at that version. Test: "open: keys just where a Ctrl-Z restores text…" in `session.test.ts`.

**A bug that matching answers brought,** found by a tester of that fix. After a failover, the answer to a resent key was matched with the key in flight, if the two were the same letter.
The caret went back, and `the cat now.` was saved as `t now.he cat`. The fix had assumed that a resent edit is answered with no change, which is false at a peer that never had it.
The session now tells the mirror which answers are to resent edits. Test, seen to fail first: "after a failover the key in flight is not mistaken…" in `session.test.ts`.

## Open after the second try

A tester of the second try found these in Chromium. No fix was tried. Each has a scripted test in `web/src/sync/unseen.test.ts`, marked as open.

| How it shows | Cause, by reading | Test |
| --- | --- | --- |
| The socket drops with Ana's `T` in flight, while Ben writes `The Buyer pays. ` there. Her caret goes behind his `The `, and `The Seller ships. Buyer pays. The ` is saved. It did so before the second try too. | The welcome holds her `T` as if it were another's, and the resent edit's answer is empty. The next answer is then matched with both edits, finds no equal text, and the diff decides. | "open: the caret stays out of a colleague's sentence…" |
| On a slow line, one's own Ctrl-Z stays off the screen until one pauses, if a colleague has changed the word after the caret. The saved text is right. The second try brought this. | That word stays next to the caret however much one types, so `meets` never ends the chain. The Ctrl-Z's answer is held with the rest. | "open: a Ctrl-Z shows while one types on…" |
| Ana types `9` after `$250`, presses Ctrl-Z and types `,000`, while Ben changes the next word. The text is right, but her number is marked `merged`. The second try brought this. | `meets` is true for his word, so her keys go at a base that lacks her own Ctrl-Z. | "open: keys behind a Ctrl-Z in their word…", which checks the base |

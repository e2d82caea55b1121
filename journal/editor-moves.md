# Moved text in the editor

> **Partly replaced.** [Exact patches](exact-patches.md) took the place of the reads after an adjusted paste.

The engine carries whatever is typed in moved text along with it. The editor has no engine: it shows the peer's text with its
own unsent typing on top, as CodeMirror change sets. The code is `web/src/sync/moves.ts` and `web/src/editor/carry.ts`.

## The problem

A change set can hold a move only as a deletion and an insertion. Mapped through those, a caret and unsent letters fall to the
place that the text left. In the browser test, with a peer that sent a drag that way, a colleague's sentence broke in two:
`each valid  invoice` moved, and `and undisputed monthly…` stayed at the top of the document.

## Unsent typing

| Option | Outcome |
| --- | --- |
| Rebase drafts through move patches in the editor | Reasoned, not built. It repeats the engine's rules for the edges of a range, and a draft that spans an edge must be split. |
| Send drafts at their own base until none is left, and only then show the move | Chosen. The editor already does this after a reconnection, and the peer places every letter. |

The cost is that someone who types faster than their line answers sees the move, and all after it, only at their next pause of
one round trip. A cut, a paste and a drag keep their base in the same way: rebased past a colleague's letter, a cut would be two
splices, and no move.

A cut shows long before its paste. Keys that are typed after it would go into the gap, outside the hidden text. So a cut of the
text that someone is typing in stays off their screen until the paste comes, or they pause for a second. A revert still shows at once.

## The caret

It is carried through the patches themselves, and stays with one neighbouring character. After one's own key it starts from the
peer's answer, which says on which side of a range's edge the key went. A resting caret in text that is cut has nothing left to
stay with. It remembers up to 60 characters on each side, and goes to them if a later change inserts them in exactly one place.
That also serves a welcome, whose patches hold no moves.

## One's own drag

I assumed that a drop deletes and inserts the same text. CodeMirror inserts the text as it was picked up, and deletes the range as
it is by then. With a colleague typing in it, the browser test lost their letters and made no move. Others' changes now wait while
a drag lasts, as they do for an input method.

## An adjusted paste

[Exact patches](exact-patches.md) have since replaced the two reads that this section describes.

A paste can arrive with changes made since the cut, so the typing after it refers to a text that no version has. Usually the
screen catches up at once, and the drafts are rebased by a diff. It cannot while they must keep their base, or while a stored
outbox is replayed without its text. Then the editor reads the text at the paste's base and at its change, and rebases by the
difference. That costs two reads of the document, in a rare case.

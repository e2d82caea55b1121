# Clicks that come too late, and receipts that stay true

The code is `web/src/ui/{aim,still}.ts`, `web/src/review/{receipts,wording}.ts`, and `tally.rs` and `streams.rs` in `retract-text`.

## The problem

Two reviewers pressed **Take back** 120 to 300 ms apart. The second click met **Undo the revert**, and the agent's text stayed, in 12 of
12 tries. At 50 to 100 ms the button went between the press and the release, and nothing was said. On the list of places, the next card
moved up and was settled unread. Receipts were made from the request: "Took back 5 changes" where 3 were kept, and "You left" of words
that a colleague had removed. The tests had missed it all, because they click an element, and a person clicks a place.

## Clicks

| Option | Outcome |
| --- | --- |
| Hold back the panel's updates while the pointer is in it | Reasoned, not built. A reviewer who rests the mouse there reads a stale panel for minutes. |
| Act on what was there half a second ago | Not built. It guesses, and is wrong for someone who did see the change. |
| Disable a button when its label changes | Not built. A streaming agent changes the label twice a second, and the next card's button has the same label. |
| Record what each button is about and where it is, and judge the click | Chosen. |

Every button that writes is an `Act`, whose `about` names what it would do, and leaves out what cannot surprise: a run's count of changes,
or the words that an agent streams on. After each change to its panel, one frame later, the buttons are measured. A click counts if its button
had the same `about` and covered that point for the half second before the press. The judging is at the release, since a press whose
button has gone makes no click. Places where buttons were are remembered too, so a click on nothing is answered.

A key has no place, so it need only not meet a changed `about`. That keeps 1, 2, 3 and Enter as quick as they were. A fresh button says
`aria-disabled`, which tells a screen reader, and makes a test driver wait as a person would.

For still cards I first meant to keep a placeholder in each list's state. One rule on the DOM serves all five lists instead: the first
surviving card at or below the pointer gets a margin if it would rise, and the list is scrolled if it would sink. It is scrolled only for a card that is
under the pointer and half a second old. Otherwise **Show more**, and places that load just after the runs, would land out of sight.

A click used to be dropped while any request was under way. Once cards stood still, the next one could be pressed that soon, and an old
test lost its second click. Steps now wait their turn, and only a second step on the same thing is refused, with a notice.

All 18 tests of `clicks.test.ts` that I ran on the released editor fail there.

**Cost.** Nobody can click a button in its first half second, or in that after it moves.

## Receipts

A receipt holds names and facts. The names come from the request, such as whose run it was. The facts come from the reply, and then from the
step's report, which is read again when a colleague's step names the same run. All words are functions of those, in one file. Settlements go the same way as
reverts, and the last 20 steps are followed.

| The reply lacked | Now | Why not in the editor |
| --- | --- | --- |
| That an earlier revert had done it all | `redundant` | `changed: false` also fits a revert that keeps everything |
| How many passages went and stayed | `tally` | A count from the preview is wrong after any race |
| That `leave` met another settlement | `overruled_by` | Leaving is no vote, so it was never outvoted |

A tally reads the run's redline: 0.2 to 0.3 ms for 40 passages, and 11 to 12 ms for 2,000, against 0.03 to 0.1 and 1 ms for the report
(three runs each). So it is made only for a revert that names `previewed`, after that is saved, and for a report that asks.

A refusal said "It is not known whether this was done" whenever the client had gone on to try a dead peer, since a browser cannot tell a refused
connection from a lost reply. After `missing_changes`, the client now asks a peer's health before it sends the write there.

## An agent that streams on

A passage's ID names the edits that the preview had. By the click the agent had written more, so its last edit stood, and nothing stopped it.

| Option | Outcome |
| --- | --- |
| Grow any passage to the end of its row of edits | Wrong. A long stream is several passages, and the first would take the rest. |
| A second revert for what was streamed meanwhile | Not built. One Undo would restore half. |
| A target that holds future edits | Not built. It changes the replicated rule. |
| Add the edits beyond `previewed` that go on from the selection, in the same step as the write, on the agent's own peer | Chosen. |

On any other peer, the tokens that are written while the revert travels would stay. So the request is passed on, which costs a round
trip for this one kind of revert. If the agent's peer was out of reach they stayed, under a clean receipt. That is a revert applied in part, so it now waits or is refused, as one of the whole run does. Passages in which the agent was not writing need no word from it.

Going on means directly after the last edit, or anywhere on its line if the selection is all the run's work there. The second covers an agent
that rewrites word by word. An agent that goes on to the next paragraph of the same clause by a fresh edit is not stopped: a revert does not
record which clause it was about.

## What I got wrong

- I exempted a button that its user had pressed from the record of lost buttons. A refused press then hid a later loss.
- My first tests aimed with the driver's trial click, which the page's own listeners still see. They failed for that, and not for the product.
- The editor reads the passages and the preview in two calls. Where the preview was the later, the edits between counted as seen and not
  chosen, and the stream was not followed. For a part of an open run, `previewed` is now the passages' version.
- A screenshot on a slow line showed a gap where no card had gone. A scroll's event comes a frame late, so a change in that frame took the scroll for a
  card's rise. The scroll since the last measuring is now taken off.
- "Typed back" is not in the spot: the lawyer's word stands beside it. The card now reads the text on both sides.

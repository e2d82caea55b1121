# A fast stream of an agent's words froze the page

Found by CI, where "a clause that an agent on peer 1 is streaming goes back whole" failed: the click came after the agent's last word. A tester of
CI traced it, with a slow browser and a fast disk.

**Cause.** The editor drew each frame of the socket by itself, and Chromium hands over all the frames that have come before it looks at a click. Once frames
outran the drawing, the page took no input until the stream ended. Two more drawings followed each frame: colleagues' cursors, and the whole of an open comparison.
The review panel, the outline and the cards were not at fault, since each loads through a `Refresher`, with a gap.

That the button [sent passages and not the clause](editor-take-back-clause.md) was no cause. That stream stays in one line, where both stop it.

**Fix.** `ui/rest.ts`: after a drawing the page rests eight times as long, up to 250 ms, and then draws all that has come. Edits, reverts and cursors each have a rest of
their own, so the first revert amid a stream shows at once. Answers to one's own typing never wait. A comparison is drawn again only when it becomes outdated.

**Test.** "a slow page draws a stream of others' edits or reverts in few steps" in `web/src/sync/session.test.ts`.

**Cost.** Under a stream, others' words show up to 250 ms later on a slow computer, and a few milliseconds later on a fast one.

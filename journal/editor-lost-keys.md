# Keys that the editor lost

Two browser tests failed now and then, both with input that vanished or went astray. Neither cause was in the filter that pairs marks.

## A paste after a click beside the page

The seeded test of marks failed at step 68: a link pasted on an empty first line changed nothing. The first guess, that the filter dropped it, was wrong:
the same paste worked in a bare state and in 16 of 16 ways of clicking there. The failure did not come back in 20 runs, but 2 of them took another path from
step 44 on, at which a Backspace did nothing. A log of events there showed a click with Shift on the outline, and the page losing the focus.

The test aims at offsets, and one inside a hidden address lies far to the left, since hidden text is squeezed by negative letter spacing. So it clicked beside
the page, as a person does who overshoots. A direct test then lost the paste every time, with Shift and without.

- Chosen: a press on the outline leaves the focus and the selection where they are. The seeded test is unchanged.
- Not chosen: aiming the test better, which would have left the person's case.
- A colleague's caret inside an address was drawn at that same false place, and is now drawn beside the link. Clicks are not affected: each of 7,323
  characters of a contract with links maps back to its own offset.
- The filter was then given 120,000 seeded steps among scraps of Markdown, and dropped no key, paste or letter. The one silent drop that reading found was a
  rich paste in which nothing shows, which now says so.

## Keys behind the dialog for a list's first number

A closing dialog gives the focus back with the browser's caret at the top of the text, and CodeMirror puts it right a moment later. Keys that wait
behind the Enter come first, and were typed at the top of the document. Stalling the tab alone did not show it; the keys must be sent during the stall.
The caret is now restored inside the focus event.

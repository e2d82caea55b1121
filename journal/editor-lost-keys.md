# Input that the editor lost or doubled

Three browser tests failed now and then, with input that vanished, went astray or came twice. No cause was in the filter that pairs marks.

## A paste after a click beside the page

The seeded test of marks failed at step 68: a link pasted on an empty first line changed nothing. The first guess, that the filter dropped it, was wrong:
the same paste worked in a bare state and in 16 of 16 ways of clicking there. That failure did not come back in about 20 runs, but 2 of them took another path from
step 44 on, at which a Backspace did nothing. A log of events there showed a click with Shift on the outline, and the page losing the focus.

The test aims at offsets, and one inside a hidden address lies far to the left, since hidden text is squeezed by negative letter spacing. So it clicked beside
the page, as a person does who overshoots. A direct test then lost the paste every time, with Shift and without.

- Chosen: a press on the outline, or on the desk around the page, leaves the focus and the selection where they are.
- The seeded test then took another path, and clicked at x = -46, outside the window. Such clicks are now made at the window's edge. Its seed and steps are the same.
- Not chosen: aiming the test only at the page, which would have left the person's case.
- A colleague's caret inside an address was drawn at that same false place, and is now drawn beside the link. Moving it to the caret's offset was
  not enough: behind a line's first mark it still stood 24 px out, so a character that is seen is measured. Clicks are not affected: each of 7,323
  characters of a contract with links maps back to its own offset.
- The filter was then given 120,000 seeded steps among scraps of Markdown, and dropped no key, paste or letter. The one silent drop that reading found was a
  rich paste in which nothing shows, which now says so.

## Keys behind the dialog for a list's first number

A closing dialog gives the focus back with the browser's caret at the top of the text, and CodeMirror puts it right a moment later. Keys that wait
behind the Enter come first, and were typed at the top of the document. Stalling the tab alone did not show it; the keys must be sent during the stall.
The caret is now restored inside the focus event.

## Words that a drag doubled

Under load, a colleague's first nine words stood twice after lines had been cut, pasted and dragged. 32 more runs, some throttled, passed; the text told the story.
Those words arrived between a cut and its paste, so they stood at the start of the next line. That line was picked up with them. Then the answer to the paste took
them along to their own line, since the answer to one's own edit shows at once, also in a drag. The drop put down the text as it had been picked up.
A test that holds that answer until the drag has begun fails every time in the same way.

- Chosen: the drop takes the dragged range as it is at that moment, whatever changed it.
- Not chosen: holding back one's own answer too, since the screen would then not be the version that the drop is sent at.

## The judge of rendered text

It excused any word with two styles, and counted those that it found. So a bold word that wrongly became italic excused itself. It now counts found styles only
on new characters, and 3,000 seeds still pass. It still lets new characters take any style.

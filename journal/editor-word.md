# A Word document in the editor

## The problem

The text of a Word document holds only words, one paragraph or cell line to a line. Undrawn, a contract has no numbers and its tables are lists. The mirror, the outbox, cursors, redlines, comments and Find all work on
one CodeMirror view, and had to go on working, also inside a table.

## Tables

| Option | Result |
| --- | --- |
| A block widget for each row, with a nested view in each cell | Not built. Each of six kinds of decoration, the selection and Ctrl-Z would have to be passed in and out, and no selection could leave a cell. |
| Block wrappers, with the cells side by side | Not built. CodeMirror adds up its lines' heights, so every click below the first row would miss. |
| **The row's lines joined into one, with marks as cells** | Chosen. Heights are right, and every decoration works in a cell unchanged. |

CodeMirror still takes a line's text to run down the screen in order, which is why [Markdown's cells](editor-marks.md) could not wrap. Here a subclass of the view asks the browser which offset is at a point in a row. Clicks, drops, Up, Down, Home and End follow from that.

Four things were wrong at first:

- A cell and its only paragraph have equal ranges, and as two outer sets they nested in either order. Paragraphs are now the lowest ordinary set.
- A mark leaves out the widgets at its edges. So a redline's struck `900` stood between two cells, as a column of its own. The marks now have sides beyond any widget's.
- An empty last cell had no element, and the caret and the typing went to the line below. It is now an empty mark around a widget.
- With that widget after the caret, Enter in such a cell drew it twice. The seeded test of clicks and keys found this one, at step 40.

## What the peer is asked

All paragraphs once, and again after a revert or a reconnection, because a selection can delete lines that were never on screen and the editor must know their cells. Otherwise only those near the screen.
What it hears is tied to each line's end, as in Word, so a split line looks right before the peer has answered. A number is CSS content, and so takes no caret and is never copied.

## Edits that a file cannot say

A refused edit would hold up all later typing, so the editor leaves out what it knows to be forbidden: a deletion across cells empties them, and locked text takes no key. What only the peer can refuse is [withdrawn](editor-refusals.md). Dropping just the object was the other way, and would lose a cross-reference in silence.

A key took 6 to 18 ms in three real contracts of 30,000 to 75,000 characters, and Enter 10 to 17 ms (medians of nine, on a machine with three times as much work as cores). Enter draws all lines' decorations again, so it grows with the document.

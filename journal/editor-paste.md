# A paste reads as its source did, and the peer reads imported files

## The problem

A hand-written walk turned pasted HTML into Markdown, and checked only that the plain text's letters were somewhere in the result. So
anything *extra* passed: Word's `[LR1]` and the private comment behind it were saved for good. It knew no merged cells, so fees stood
under the wrong heading, and no layout, so a flex row `4.1`, `30 days` became `4.130 days`.

## Options

| Option | Outcome |
| --- | --- |
| Turndown as it comes | From its source: it takes emphasis from tags only, so Google Docs' wrapping `<b style="font-weight:normal">` makes all bold. It nests `**` in `**`, has no tables, numbers all lists 1, 2, 3, and escapes `4.` and `____`. Not run. |
| `hast-util-to-mdast` and `mdast-util-to-markdown` | Knows merged cells, but no styles either, and has 25 direct dependencies. Not run. |
| Render the HTML in a hidden frame, and ask the browser | Exact styles, but strangers' markup would be live in the editor's origin. Not built. |
| The plain text alone | Always the right words, but no list numbers from a browser, and it leaves out merged cells and includes text for screen readers. |
| **Turndown for blocks and white space, our writer for marks, and the plain text as judge** | Chosen |

## How it works

A pass over the inert DOM drops what is hidden, works out each text's styles, also from the clipboard's style sheet, and turns CSS layout
into elements. Turndown lays that out with each text wrapped in its number. The marks come last, from the [writer](editor-marks.md) that all edits use.

Then each line or table is read against the plain text, character by character. One that agrees keeps its styles, and takes the plain text's
capitals, spaces and list number. One that does not is replaced by the plain text up to the next that agrees. So a kind of hidden
content that we do not know still stays out, if the source left it out of its plain text. Hidden text that we do know is taken out of the
plain text too, since Chromium copies clipped and transparent words. I chose this over a diff, which can match a hidden word's letters to a seen one's.

## On real documents

LibreOffice converted 17 Word files to HTML and to text. Each pair was pasted, and each page was also copied by Chromium. In all 34
pastes the words are the plain text's, in order, but for added list numbers and raised digits. The longest, 265 KB of HTML, takes 0.2 s.
Taking LibreOffice's own numbers gives `1.1.1` where its HTML says only "first item". Those trials found two faults that the generator had not:

- A list inside a cell joined its number to the word before, as `and/orb.`.
- A page header that the plain text lacks, `ORDER FORM`, was found again in the first cell of a table, which then disagreed and came as
  plain lines. A line is now looked for further on only if the next one is not at hand. That file went from 20 table rows and 95 bold spans to 37 and 131.

A last round of 26 odd clipboards, written to break it, found three more: a table made by `display: table` lost its empty cells, a box of fixed
width joined its number to the next word (Chromium's plain text does too), and a table with another inside it was taken for layout.

Word's and Google Docs' clipboards are generated from their known shapes. Neither program was at hand.

Time grows in step with size, on a machine with a load of 35 on 32 cores: 2,000 paragraphs take 0.5 s and 20,000 (a million characters) 2.8 s, and a
table of 20,000 rows 3.3 s. With the Markdown parser, the editor's script grew from 512 to 584 KB.

Not kept: paragraphs within a cell are joined by a space, since `<br>` would show. A table that disagrees with a plain text that has each cell
on a line, as LibreOffice's has, comes as those lines.

## Imports

The editor decoded files itself, and so took RTF source and unmarked UTF-16 for text and refused Notepad's UTF-16, while the command did the opposite.
Copying the command's rules to TypeScript would have left two lists to drift apart. `POST /v1/docs` now takes the bytes, and one function decides.
It looks at the decoded start too, so RTF or HTML under the name `.txt` is refused in any encoding.

Base64 makes a file a third larger on the line, and lowers the largest from 32 to 23 MiB. That is 10 million characters in any
script of one or two bytes, and 8 million of Chinese; a larger text still goes as `text`. A raw body would avoid that, but would need
its own way to carry the key and the readers through every client's retries.

Of 23 ways to save a sample contract (encodings, marks, line ends, odd spaces), all import with the same bytes or text, but for one with a NUL in it,
which is refused with the reason. A file with only `\r` for line ends keeps them, and so shows as one line.

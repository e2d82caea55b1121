# Hidden marks: edit what is seen, then write the least Markdown that reads so

## The problem

The editor hid `**` and `## ` but edited the source. A click at a line's margin, Home, or Shift-Down put the caret on either side of a
hidden mark, and the edit that followed took half a pair: a cut clause left a line of `**`, a cut paragraph took the next heading's
`## `, and Enter made `**Schedule 1⏎Body**`. The export kept the damage. Three pieces of code paired marks, each by its own regular
expressions (the display, Ctrl-B, and Replace), and they disagreed: Ctrl-I did not know `*Supplier*`, and bold ended at 500 characters.

## Options

| Option | Why not, or why |
| --- | --- |
| A command for each key | Typing, cuts, drops, spelling corrections and input methods do not come as keys. Not built. |
| Atomic ranges over the marks, and nothing else | The caret stops on both sides of each mark, so an arrow seems dead, and a selection can still hold half a pair. Not built. |
| Go on showing marks at the caret | The line shifts under a drag, and a selection's far end still has hidden marks. Not built. |
| A rich-text tree (ProseMirror) | Offsets would no longer be the peer's, and every merge and revert would have to keep a tree valid. Not built. |
| **One transaction filter** | Chosen. Every edit of the user's passes it, whatever made it. Patches from the peer already skip filters. |

## How it works

`read.ts` parses one line with `@lezer/markdown` into the characters that are seen, each with its spans. An edit *means* the old
characters before it, those of its own text, and the old ones after it. If the source that it would leave reads so, it passes
untouched, as nearly all keys do. Otherwise `write.ts` writes the meant line, reads it back to check, and `rows.ts` makes the change.

**Characters and marks carry their old offsets through the writer.** A comparison of strings would not do: after a cut of
`**2. Fees**…⏎` before `**3.`, it keeps the first `**` and deletes the second, so the deleted text is not the clipboard's, and the
peer sees no move. With offsets, whole lines are always one deletion and one insertion of the same text, which a seeded test checks.

**A pen holds the style that the text cannot.** `****` and `**word **` are not bold, so Ctrl-B writes nothing, and a space typed at the end
of bold goes behind the mark. The next letter brings the space inside. At first it moved the mark past itself, but two who typed at the end of one heading then each wrote a mark, and stars showed. That change is not at the caret, so Ctrl-Z's steps follow
the caret and not the change. A pen that was chosen by a key outlasts Enter, and one that was picked up from the text does not: so
Ctrl-B, a title, Enter, Ctrl-B gives plain text, and so does Enter at the end of an existing bold line.

**Markdown can still be typed.** A key may turn characters that were seen into marks, if all that was hidden stays so.

With marks always hidden, a link's address and a heading's level needed keys of their own.

## What the seeded tests found

They compare each edit with a model of a word processor, on the text as `markdown-it` renders it. Stories have 20 edits.

| Writer | Stories that failed |
| --- | --- |
| Own marks, or else stars throughout the line; on failure drop the whole span's style | 136 of 1,000 |
| A choice of marks for each phrase, not each line | 73 of 1,000 |
| Either of two crossing spans may be the whole one; on failure drop one word's style | 15 of 1,000 |

Four of those 15 were a real loss: a space typed in `**1.1|**x**fees**` leaves the same characters hidden, but paired otherwise. Most of
the rest were words that CommonMark cannot write, such as bold over its first half and italics over its middle. From there the judge
excuses the styles, never the letters, of a word that mixes two. With that and three more fixes, 0 of 3,000 fail. In a browser, 300 seeded clicks and
keys on parts of the Bonterms terms and the Common Paper NDA pass as well.

## Wrong guesses

- **That CommonMark is right for contracts.** It reads `“____” and “____”` as bold, `12*30*2` as `12302` with italics, and with this
  parser any `[Name]` as a link that emphasis cannot cross. Those are now text. Typing into `___|___` made the halves marks; now they get escapes.
- **That an input method's text could be rewritten as it came.** Chromium gave up the composition at its first letter, and left `k契`. It now
  goes in as it is and is typed again when whole. A timer alone lost the race with the next key on a busy machine, so a key does it too.
- **That Replace could keep its own pairing beside the filter.** The two added up to `Records**`. Its 60 lines are gone.
- **That table cells could wrap side by side.** It looked best, but CodeMirror assumes that a line's text runs in order down the screen,
  and a click on a cell's second row landed in its first. A long cell now pushes the others on.

## Costs

A keystroke in a million characters, by `npm run bench`, p95 in ms, old and new in turn. The machine's load was 28 to 34 on 32 cores, and its noise
is larger than the difference. This was before the two changes below.

| Typing | Before | With the filter |
| --- | --- | --- |
| Plain | 12.3, 9.9, 19.0 | 8.7, 16.7, 10.4 |
| In bold | 13.7, 19.3, 18.9 | 19.3, 17.9, 20.4 |

So I timed the filter alone, in lines with a span every 22 characters. Its cost follows the line, not the document. At first every key
in bold took the long way. Now only the first letter of a word and the space after it do, and the writer tries the whole line once before it
tries each phrase. The two were not timed apart. Median and p95, in ms:

| Line | Plain | In bold, at first | In bold, now |
| --- | --- | --- | --- |
| 900 characters | 0.15, 0.24 | 1.35, 4.1 | 0.22, 1.1 |
| 4,500 | 0.39, 0.81 | 7.1, 24 | 0.93, 7.2 |
| 45,000 | 5.9, 14 | 115, 301 | 11, 83 |

The last row misses 16 ms, and is why a line of over 50,000 characters is left as its source. Reading only the phrases beside an edit would lift that.

Lines are read alone, so a pair that spans lines shows its marks, as before. Nothing mends a pair that an agent has parted.

## Later: two who restyle at once

Two Ctrl-I on one word gave `__word__`, which is bold, and Ctrl-B against a colleague's Enter showed stars.

| Option | Result |
| --- | --- |
| Emphasis as ranges beside the text | Ends the kind, but a text document would no longer be its Markdown. Not built. |
| A server mends | It would write in the background, and cannot tell a star that was typed on purpose. Not built. |
| Each tab deletes what it knew as a mark and now sees, and half of a bold pair that was its italics | The seeded race failed at seed 24: one Ctrl-I can write six marks, and their doubles pair in many ways. |
| **The same, but first one of each two equal insertions goes** | Chosen. 2,000 seeded races show no mark, and give the style if both asked for the same. |

Mending only deletes, so both tabs can do it and agree. It happens only within 10 s of the user's own restyling being saved, or a tab that was left open would take the opening mark of an agent who is still streaming the closing one.
Edits that meet later than that, as after a partition between offices, merge as the characters that they are.

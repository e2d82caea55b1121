# Reading contracts

## The problem

The outline judged each line by its looks. It missed `ARTICLE III` and `§ 2a`, took indented sections for items, and
took wrapped lines for clauses. A missed clause joins the one before it, so a rewrite of that one deleted it.

To measure this we labelled the numbered clauses of 18 real texts, with their parents: 7 contracts in Markdown or saved
as text by LibreOffice, and 11 licences, one German and one Japanese. A text counts only if every clause is right.
The labels are a model's, made by reading the starts and ends of the lines before the code ran. Nine more texts were
not opened until the rules were written. There is no public filing among the 27.

| | 18 texts, 1,108 clauses | 9 unseen texts, 570 clauses |
| --- | --- | --- |
| Each line alone | 2 right | 1 right |
| By sequence, at the first run | 17 right | 8 right; 40 clauses missing or misplaced |
| Now | 17 right; 3 misplaced | 8 right; 35 missing or misplaced |

Two labels were wrong and were corrected after the first run: the viewer had hidden two lines that begin `iii.`.
The miss among the 18 has a stray `7.2.1` in place of `i.`, and the next items go under it. The unseen miss heads two
annexes `Part B - ANNEX 1`, which is read as another Part B. Its clauses still begin and end in the right places.

Later, 14 commercial agreements from ScanCode's licence database were labelled in the same way: 13 were right at the
first run, with 1 of 537 clauses missing. The miss is `11 MISCELLANEOUS` after `10. SUPPORT`, which is taken for an address.

Abridged excerpts of five public filings were tried too, and four were right. The fifth, a typewritten credit agreement
of 1994, showed five faults. Entries of its contents that wrap, its list of exhibits and the page number `(i)` became
clauses. Dashes that underline a caption made the whole line a heading, so a rewrite kept half a sentence. And a last
`(b)` was lost where `(a)` stands on the clause's own line. Without the false headings, its table of contents
never ended, since no wrapped line is long enough to count as prose. No whole filing has been tried.

## The design

One pass from the end records two facts about each number: whether its successor comes before it comes again, and
whether it comes again before either neighbour. One pass from the start keeps the open lists. A number that continues
one is a clause almost anywhere. One that starts a list, or is out of order, needs those facts or a paragraph's start.
Both passes are linear. We did not try a search for the best whole parse.

What we got wrong on the way: `II` was read as the 35th letter, after `HH`; the paragraph `Ten.` was read as an item;
and a heading had to be in title case, so a rewrite of `2. Governing law` with its body alone would have deleted it.

The editor cannot ask the peer, since its outline follows typing, and the toolchain has no WebAssembly target. So it has
a port of the rules, and one file of cases holds both. It used to read only the changed lines. It now reads the whole
text in a pause, since a line's meaning depends on lines far from it.
That takes 41 to 65 ms for a million characters, in Node on a busy machine. The two gave the same outline for all 27 texts
and for 20,000 random ones.

## Writes

No reader is always right, so a rewrite is checked against what it would delete. A missing heading has one sensible
meaning, and the heading stays. A missing sub-clause has two, and is refused. We added no flag to force it: an empty
rewrite of the sub-clause already says so exactly. Signature blocks are found by their usual first words, which is a
list that can never be complete. So dropping the last paragraph of the last clause is refused whatever it says, unless
it is a sentence and the new text has as many paragraphs.

A quote used to prefer a letter-for-letter match. That edited the unwrapped of two equal passages without a word, so
all matches now count alike.

A link's address may be quoted too, so a text with links is searched twice: as written, and without their marks.

## Speed

4 MB of `1.` lines, which is 1.3 million clauses, took 2.8 s. Over a third of a profile was `memcmp` on empty strings:
the literal `""` has no real address, which is slow for a masked load. It now takes 2.0 s on a busy machine, off the loop.

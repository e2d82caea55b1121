# What a view added: asking the old lines, not the look of the new ones

A writer reads a Word clause as plain text, with numbers, or as Markdown, and sends a new text. The request does not say which. The peer must take out what
the view had added, and nothing else. It judged each new line by its look, so `2 routers` lost its amount, and a title with a small letter was no title.

## Options

- **A `view` field in the request.** That is exact, but it is a new feature, and every program that follows the released docs sends none. Agents also mix: they keep
  old lines' numbers and leave out new ones', as our own refusal advises. So the text would still have to be read. Not built.
- **Ask the clause, as whole texts were asked, whether it is numbered.** That guess counted first words that are numbers, and so erred on the very lines at fault. Not built.
- **Lead each new line back to an old one.** The old line is known exactly, in each view. A line that repeats one, or has its place among as many changed lines, says
  whether it gained its own number or began with that word all along. Those lines vote on the view, and the vote decides only for words that can be
  both, such as `2`, `1.2` and `a`. Built. The first line of a clause is known in the same way, before any guess at what a heading looks like.

What stays ambiguous is a one-line clause whose number has no stop or bracket, and whose writer puts just that word in front of it. It is read as the number.

## Sentences

The engine finds a move in a deletion and an insertion that are equal. Teaching it about the space on the other side would add a rule to the part that breeds bugs,
and would not serve a sentence that is also reworded. So the comparison says the move. It uses only moves, one for the sentence and at most one for its space,
so that all moves still come before all splices, and the stretch keeps its length.

The first form moved only sentences that crossed another. A seeded test then found one that had only passed a line's end, and was typed anew. Now all
move once any two have crossed. Without a crossing, the line's end moves, as before. A bold `**2**.` passed for a sentence too, and so needs three letters now.

Parts of a sentence are not moved. Where that would expose hidden words, the rewrite is refused.

## The property

For every clause and the whole text, in each view: the text as it was read, and with one other word, once in the first line and once anywhere.
On real Word and Markdown contracts, the first form of the fix was right in 8,058 of 8,068 rewrites. Three more seeds gave two more kinds.
The four were a first word behind a page break, stars inside a word, a bold title with a small letter, and a refused word in a short line. All are mended,
and the tests have each on files of their own. The whole sweep was not run again after that.
One difference is meant: if "Paragraph" before a cross-reference becomes a word that cites nothing, the number becomes typed words. The text reads as it was sent.

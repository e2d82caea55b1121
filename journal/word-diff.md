# The comparison and quote matching

An agent that resends a clause must own only the words that it changed, or a revert takes back other people's words. The
same holds for a lawyer who pastes the other side's version over the contract. So pastes, whole texts and quotes go
through one comparison. Two further needs shaped it. A retry on another peer must build the same change, so it may not
look at a clock. And a rewrite of a million characters must not be quadratic.

## Lining up words

Only the last was built; the others were ruled out by reasoning, without measurements.

| Option | Why not |
| --- | --- |
| Myers with a deadline, as `similar` offers | Two peers could stop at different points and make different changes of one request. |
| Myers without one | Costs the size times the number of differences. Every tenth word of a million characters is 30,000 differences. |
| Lines first, then words in each changed line | A contract's paragraph is one line, and a reflowed text has no line in common with the old one. |
| Patience anchors on words that occur once | Boilerplate repeats, so long stretches have none. |
| Myers 128 edits deep at a time, between anchors | Chosen. |

An anchor is a phrase of four words that both texts hold equally often, with the occurrences paired in order. "Equally
often" in place of "once" is what lets a text of thirty copies of one contract line up. The anchors bridge gaps that are
longer than the search can see. Each search costs at most about 8,000 cells and advances at least 128 words, so the whole
is linear, apart from one sort of the anchors.

## Structure

The first release ran that search over all words and marks, and then slid and trimmed the hunks. Its results were short
but cut across the text's structure. A new `### Chat` shared two marks with the `## Contact` after it, so a revert left
`## #Forum`. A reordered clause was deleted and written anew, and `$` stayed behind when its amount changed.

Now equal lines are paired first, then equal sentences, and the search gets what is left, across line ends. It sees only
values. Punctuation and clause numbers repeat too often to line anything up, so they are settled afterwards from the
structure between two matched words: the rest of one line, some whole lines, and the start of the next.

- **Repeated lines** such as `Name:` go with their neighbours, or are paired if both sides have equally many left.
- **Moves** are the equal lines outside the longest rising chain. The first version looked for them only when equal lines
  crossed each other, and so rewrote a changed paragraph that had swapped places with an unchanged one. Changed lines now
  vote too, and count for more, since they cannot be moved. Beyond 1,000 moves the shortest are written anew.
- **A changed sentence is matched alone** with its likeliest partner, because the longest match happily takes
  `Customer will` from the new sentence before it.
- **A coincidence** is a row of at most 16 bytes with three changed words, and three times its length, on both sides
  within its sentence. It joins the rewrite. The limit is small on purpose: merged words become the agent's, and with
  them the right to be taken back.

## Measurements

`cargo run --release -p retract-prose --example compare -- CONTRACT...` makes 300 redrafts of each contract, with eight
changed words, new sentences, and new, deleted or moved paragraphs. It counts those in which neither a paste nor an
agent's restyled text is given more words than were written.

| Contract | At first | Now |
| --- | --- | --- |
| Bonterms Cloud Terms | 300 | 300 |
| Common Paper NDA | 299 | 299 |
| Series Seed | 280 | 298 |

Most misses were headings whose number was read as one on one side only, and was deleted and written again. One that
remains is a repeated signature line of which one copy is moved and another deleted. The other two were not looked into.

Best of three on one core of a busy AMD EPYC machine, with the Series Seed agreement repeated to a million characters.
Timings varied by about half between runs, and the two columns were measured together.

| Change | First release | Now, for a paste |
| --- | --- | --- |
| Three words, far apart | 34 ms | 35 ms |
| Every tenth word | 68 ms | 77 ms |
| Every line end | 72 ms | 42 ms |
| All lines shuffled | 116 ms, 873,463 bytes written anew | 58 ms, 94,270 |
| All words shuffled | 66 ms | 207 ms |

Shuffled words are three times slower. At ten million characters, measured before the last tuning, every tenth word took
639 ms against 436, and shuffled words 1,170 against 416.

## Quotes

A quote that occurs once letter for letter wins, even if a look-alike occurs too. Otherwise the look-alike could never be
told from it. After a match by look-alikes the replacement is diffed against the quote, not the text, so that an agent
with straight quotation marks does not straighten the document's.

A match that starts or ends inside a number is refused. An agent that read "30 days" before a lawyer made it "130 days"
would otherwise write "160 days". The same could be said of "lawful" and "unlawful", but agents do quote parts of words,
and the API promises that a quote which occurs once is found. That risk remains.

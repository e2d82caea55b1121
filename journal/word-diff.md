# The word diff and quote matching

An agent that resends a clause must own only the words that it changed, or a revert takes back other people's words. So
whole texts and quotes go through a diff. Two further needs shaped it. A retry on another peer must build the same
change, so the diff may not look at a clock. And a rewrite of a million characters must not be quadratic.

## Options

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

Measured once, on one core of a busy AMD EPYC machine, with the Series Seed agreement repeated to the size:

| Characters | Every tenth word replaced | All words shuffled |
| --- | --- | --- |
| 1 million | 30 ms | 41 ms |
| 10 million | 536 ms | 439 ms |

## Readable passages

Each word is compared together with the spaces after it, so that spaces alone never line two texts up. Afterwards two
changes merge if only spaces lie between them, or at most 16 bytes that are at most half as long as either change. A line
end is never merged over. The limit is small on purpose: merged words become the agent's, and with them the right to be
taken back.

## Quotes

A quote that occurs once letter for letter wins, even if a look-alike occurs too. Otherwise the look-alike could never be
told from it. After a match by look-alikes the replacement is diffed against the quote, not the text, so that an agent
with straight quotation marks does not straighten the document's.

A match that starts or ends inside a number is refused. An agent that read "30 days" before a lawyer made it "130 days"
would otherwise write "160 days". The same could be said of "lawful" and "unlawful", but agents do quote parts of words,
and the API promises that a quote which occurs once is found. That risk remains.

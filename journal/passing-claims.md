# Claims that outlive their reason

## The problem

An edit writes its claims as if its key were the last. Twelve shrunk stories showed claims that stayed after their reason had gone, or that reached
past their place. We then shrank every failure of 3,000 plain and 3,000 dense stories from seed 71,000,000 into 322 short ones, and played those after each change.
That takes seconds, where a count takes twenty minutes of a processor. It shows only gains, so counts of 1,000 to 3,000 stories looked for losses.

## What each change gained

The numbers are shrunk stories that pass, besides the listed one that each of the first nine was made for. Changes in one row were measured together.

| Change | Gain |
| --- | --- |
| A row ends where others have deleted both sides of its cut. The word that a row types after a cut is passing too. | 2 listed |
| An edit claims no value that it left as it was | 1 listed |
| Keys that join two values release no claim of an earlier row | 1 listed |
| An erased blank is a slip, and ends no word | 1 listed |
| A hold needs its own run's earlier cut | 1 listed |
| Nothing is inherited from under a separate cut, or from later words | 1 listed, 1 open test, 1 |
| A cut that took one edge of a sentence lies within the joined sentence | 1 listed |
| A deleted paragraph is not struck by a word that came later | 1 listed |
| Letters that are retyped in a run's own word are mended | 1 listed, 1 open test |
| A repair takes no half-typed word for a written one, and ousts no original of a long replacement | 2 listed, 3 |
| A parting key lets go of every value that only the page relies on, and of its later holds. A hyphen goes with its word. | 5 |
| New words follow what was just erased, not the run's older words. A hold whose reason others deleted is settled. | 9 |
| `60 $` is no value at a colleague's caret. An erased slip is no cut. A splice goes where its keys would. | 8 |
| Settled holds are not replaced either | 3 |
| A mend ends its own first keys' covers. A sentence may go with its blank. | 2 |

Whole counts from seed 71,000,000, of stories with a fault other than a breach of the four rules. The later figures include that day's changes to choices and repairs.

| Stories | Before | After | Newly failing |
| --- | --- | --- | --- |
| 1,500 plain | 40 | 28 | 71000513 |
| 800 with every ingredient | 71 | 57 | 71000019, 71000301, 71000310, 71000622 |

Those five were not traced to a change. The aim of 1% and 3% is missed.

## Options

| Question | Option | Result |
| --- | --- | --- |
| A colleague holds half a word | Their claim yields to a veto by the next key | Not built. It costs an operation for each word, and drops the hold that the whole word would have had. |
| | A revert releases each claim that saw only part of a row | Not built. It would read the marks of all the run's slots, and judge the text twice. |
| | The repair finishes the word | Chosen. It was meant to, but took the half for a written word if the colleague made no further edit, or lagged. |
| A mend races an overwrite | The server deletes the retyped letters, as for a hop | Not built. The keys arrive one by one, and no repair may hide a standing letter. |
| | The last key gives the old letters back | Chosen. Keys leave the fast path only while they spell what was just erased. |
| A later row finds no reason for an old hold | Keep it only if the new claim is empty | The first key of a word wrote a passing claim in its place, and the space released that. So keys and a splice differed. |
| | Keep it if anyone else has written there since | A sentence added nearby settled it for a splice and not for backspaces. |
| | Keep it if anyone else has deleted there since, or a review has turned an edit | Chosen |
| What a parting key lets go | Every claim that the page relies on | A held word vanished before the caret, and the next keys landed a line below. So only values, and the holds that came with them. |
| A word replaces one beside an older cut of its run | A splice stays at its own cut | Reads better, but backspaces cannot tell the two cuts apart. So all three ways now go after both. |

## Wrong guesses

- Judging by the text alone that a typist began before a word ended one doubled space, and glued `890` to the next word in another story. It was taken out.
- Letting a repair ignore the covers of a claim that came between two backspaces, and keep left-over blanks, was taken out again. It was meant for `60 $`, which is now parted at the origin.
- Withdrawing an edit does not withdraw its claims. A mend has to release them.
- One listed story passed as soon as the rules number rose, because a run's name decides ties. It still had its fault under other names.

## Left

The other faults have nearly one cause each, and most need three runs in one phrase. The largest groups are doubled spaces, stranded words inside a returned sentence,
and a correction of a streamed first word, which takes that word's place in the returned sentence although the judge wants both.

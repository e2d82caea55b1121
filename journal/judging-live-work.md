# Judging live work, and asking for the holds

## The problem

The judge of [realistic-traffic.md](realistic-traffic.md) let one edit end before the next began. But the faults that people met in two browsers were
all between keys: a Ctrl-Z while a colleague typed against the word, two typists at one spot, a word's last key racing an appended sentence.
It passed 98 stories in 100 on an engine that got the first of those wrong ten times out of ten. It also only *allowed* most holds. A model
with five of its six holds taken out scored as well as one with them. And it was tied to the product's engine, so each model had needed a copy of it.

## One trait

An engine is a set of numbered replicas and numbered changes: `make`, `receive`, `mirror`, `copy`, and some ways to read. The judge owns
the network. So a raced revert, a second reviewer and each choice are written once, for every engine. We considered a trait for a single replica,
but a model keeps all changes in one history, with a replica as a mere version of it. The product is behind a cargo feature, so a
model is judged without compiling it. On 600 stories the counts were the same before and after, to the last exception.

## Keys in a ledger of words

The ledger knows whole changes, each as the words that left and joined a page.

| Option | Outcome |
| --- | --- |
| Enter each key as an act | Not built. `cal` typed against `business` would make `business` the typist's word, so the judge would ask for the very fault. Half-typed words are not unique, either. |
| A colleague who types a word and erases it around every key, as the first model was tested | Not built. It adds up to nothing, so it cannot show a half-typed word that comes back with a later revert. |
| **Enter whole changes, interleave only their keys, and ask that the keys come to the same** | Chosen. Rule 7 says just that. |

**Two typists.** Each has a stretch of the text, with the caret at its end. Their turns are a string, and on a slow line they see each other only at marked
points. Carets are worked out from the text alone. In the end the text must hold both changes just as typed, in either order if they began at one spot.
Only then are both entered, and the story's later reverts show whether the engine took the keys for the right words. Pairs in the same or next word have no
order, so after one the three ways of typing are no longer compared.

**A review in the middle of a word** must come to the same as one just after the word. One of the three ways of typing is a single splice, so that comparison
is free. If the typist could not go on (their words are gone, or they would see an original return and type it again), the step is rolled back and played in turn.

**Two sentences of the specification conflict here.** `calbusiness` cannot be told from `non-business`, so a Ctrl-Z at that moment must leave it. To end at
`calendar days`, the later space has to let `business` go, and so changes more than its splice. The ruling: it may, if it is answered as `adjusted`.

## Holds as duties

The old judge asked for a hold only of one edit with exactly one other near it, in a story with no race anywhere. It now asks at every *quiet* place, where
all else that was done nearby was in effect for both writers and still is. That covers streams, undos, cut surroundings and pastes. By itself it gained little,
since writers at random seldom leave a place quiet: 79 holds were asked in 600 stories. With short scenes that aim at each hold or just miss it (`contests`), there were 211.

One hold at a time was taken out of the model. Stories that end in `not-held`, of 600 with edits in turn, and for the new judge with `contests` too:

| Without the hold for | Old judge | New judge |
| --- | --- | --- |
| Nothing | 0 | 0 |
| An overwritten replacement | 10 | 43 |
| Cut surroundings | 0 | 42 |
| The original typed back | 0 | 3 |
| Words that a paste supplied | 0 | 7 |
| The end of an added line | 0 | 0 |

The last is right: the rules do not ask for it. Nor do they say what becomes of a value that a run changed in part and someone then deleted, so both texts pass.
Typing back is mostly held by the rule for overwriting as well, and shows alone only after a bare cut.

## The rules that were settled anew

| Rule | The judge |
| --- | --- |
| One edit is a row of keys, and a replacement is a site | A cut beside a replacement is apart only if the keys did not run from one to the other. A replacement that its holder saw whole may stay whole, though part of the run is reverted later. |
| One edit must cut both sides, or the sentence's last word | Two edits no longer excuse a missing original, and one edit now demands it. The run's own word from another site can be a side. |
| Racing spellings both show | `4590` was lawful if marked, and is now a fault |
| No doubled space, and no stranded word inside a returned sentence | New checks |

A new check that ended its story would have hidden the old checks' faults later in it, on the very engine that still ships. So faults that the ledger can follow are
*blemishes*: the story goes on, and is counted under a blemish only if it has nothing graver in any way of typing. New ingredients draw no random numbers unless they are
on, so the old ones give the same stories as before.

The engine of release ff5ea87e, on 3,000 stories from seed 70,000,000:

| Stories with a fault | Old judge | New judge, wrong words | New judge, blemishes only |
| --- | --- | --- | --- |
| No ingredients | 79 | 88 | 160 |
| The old six ingredients | 44 | 44 | 277 |
| The old six, on contracts' words | 43 | | |
| Every ingredient | | 758 | 745 |
| Every ingredient, on contracts' phrases | | 802 | 784 |

In the first two rows we read nine stories whose verdict differs. The two that now pass do so by the new rule 4. Of the seven that now fail, four are holds, two are originals
kept away by two separate edits, and one is a stranded word.

## Where the judge was wrong

Run on two models, which fail in other ways than the product, the new checks showed their own mistakes within minutes:

- Typing the original back was asked of a word on the other side of a line end, since it had the same two neighbours.
- A word was called an intruder that rightly followed one which belonged in the sentence. That is now asked only of sentences that nobody else has touched.
- A span that covers a whole run is the same revert as the run's, and one undo lifts both.
- The reported fault of an undo passed at first. The undo's report does list the word, and only `places` does not.
- A wrong key against a word holds it, and no rule makes its erasing let go. A review no longer lands on a slip that bears on it.
- Following a choice by reverts, newest first, missed two known faults: nothing held a run any more when its turn came. Both orders are now played.

The model's author found seven more. The lead, who wrote neither, confirmed each against the rules before it changed:

- An empty edit has no keys as one splice, so the ways of typing differed in what was played.
- `original` may let go of a reverted word that only the deleted correction held.
- No rule says how long a replacement was for someone who overwrote in it while its own run changed it. We first stopped drawing such pairs. The lead
  confirmed only that either text is right, so they are drawn again, and either length is accepted.
- A stream that goes on after a full stop is a new replacement.
- A cut that races an insertion can leave two spaces with no revert at all, and an undo must then give them too.
- A caret was found again in another word that ended in the same letter, and two typists whose only keys so far were spaces could swap carets. Those moments are no longer played.

## Speed

The engine is nearly all of the time: the judge's own heaviest function is under 1.5% of a profile, on the product and on the model. So the gains are from asking less often.
Choices, settling and the second reviewer run in one way of typing and not three, and a settlement is tried once for each way that it reads. Shrinking plays one way, cuts the story at its
fault, and drops what is tried beside it first. Stories are shared out by work stealing, where batches of 240 waited for their slowest. We did not time these apart, on a machine that was
four times oversubscribed. With every ingredient, a story costs the model 0.1 to 0.15 s of a processor and the product about 0.2, so 30,000 on the model take 8 to 13 minutes on six cores.

## Not judged

Words that repeat within a sentence (the contracts' phrases skip words already used), quotation marks and brackets, very long hidden stretches, more than two typists at once, a review while
typists lag, and the `check` list apart from `merged`. A choice is followed by later reverts, but not by later edits.

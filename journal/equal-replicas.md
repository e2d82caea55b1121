# Replicas that read only regions, and still agree

## The problem

The model works out the whole text from the whole history. The engine keeps only flags, changes them by the rule for slots, and reads a region by the rule for words
where it thinks that the two may differ. So it can be wrong in three ways: its rule is not the model's, a region reads otherwise than the whole, or a read is missed.
The last two depend on the order of arrival, so replicas then differ. At the start, texts differed from the model's in 28 of 240 stories, and replicas in 3 of 700.

**The aim was none in a million, by construction. That is not reached.** The rule has an argument, below, but the survey's shortcuts are checked only by seeds.

| Code | Unseen stories | A read missed, or a region unlike the whole | The rule unlike the model's |
| --- | --- | --- | --- |
| The first port | 14,034 | 3 | 2 |
| Each fault mended in the survey | 17,091 | 3 | 0 |
| Watched slots | 26,134 | 1 | 0 |
| With `live_marks` | 55,126 | 0 | 1 |
| The last run, with the model's last changes (seeds 2,000,000 on) | 103,616 | 3 | 1 |

Five of the stories in the last three rows stopped at another check: the origin's two ways of placing a key differ (`editing/keys.rs`; seeds 800728, 1010316, 1102449, 2067324). Replicas agree either way.

## The test

`tests/words/` plays a story of 4 to 19 acts on up to three replicas, in 2 to 23 words. Its head lists the checks and the command for long runs.

| Decision | Why |
| --- | --- |
| Three comparisons, not one: regions against one reading of the whole, that reading against the model on the *same slots* (`retract_model::record`), and both as origins | A difference of placement used to hide all others. Each fault now names its layer. |
| The model replays once, at the end, and gives the page of every key | One replay checks every version that anyone typed in |
| A story is data in which any number is good anywhere | Shrinking is leaving acts out. Faults came down to 3 to 21 changes, and nearly all were understood from that alone. |
| Typed text is sometimes ` to be so `, in one splice or in tokens | It looks like a fence. With dense typing alone 2,500 stories passed, and all the faults below were still there. |

A story took about 50 ms a thread on a busy machine, most of it for the whole readings. I had guessed that the model would be the cost: its functions were 2% of a profile, and the engine's 33%.

The old oracle is gone. It decoded the bytes, and so also checked Fugue's order, moves and standings by itself. Now order and levels are checked against the model as an origin,
but only in stories without moves, and up to the first of three stated differences of policy. **Nothing independent checks the order that moves give.**

## Why a region reads as the whole does

1. A key's words depend on the page that it saw, up to the nearest place on each side where no word goes on. Nothing later changes them.
2. A *knot* is cells that some key's word spans. An atom lies in one knot, and a word hold stays in it.
3. A site hold reads its row, the flanks, the words that it removed, and the sites there. A site is tied through words or flanks.
4. A space depends on the marks between its two letters, the atoms of their knots, and ten characters on each side.

A *fence* is a plain word between two blanks that nobody has cut, no level or choice names, and every replayed key saw. It is on each of their pages, so it is a flank at the
furthest, no word spans it, and no row or tie crosses it. So nothing in 1 to 4 does. Keys that are older than all the unrest, raced nothing and are not named leave
words that the splitter finds again, and hold nothing that is ever out. So they can be one given text. Soft spaces and markers keep facts of their keys, and so are unrest.

**Moves.** The tree has one order, so the past is read in the present order, and a marker is a stop to each key that saw its move otherwise. That is a function of the changes.
A move can carry part of a step's marks beyond a fence, so a region with a marker grows until it has all the marks of each step. The model as an origin reads each key in the order that it saw,
and so can differ at seams. An order for each key was the other way: a region would be a set of stretches, and no span a range.

## Why no read is missed

The flags equal the whole reading before each step. A step is some keys that come, go or turn. A load restores the flags and the watched slots. Stepping to another
version, a preview and a backlog are all such steps, with no rule of their own.

| The step | Is read if | Otherwise |
| --- | --- | --- |
| A level, a Ctrl-Z, a choice | Anything later, racing or named is within its fences | No key saw it, so nothing holds it |
| A marker, a move | Always, at each marker | |
| A key | Its word has an irregular flag, a soft space, a marker or a *watched* slot | Its knots have no hold that bites and no doubtful space, and it holds all as it is |
| | It raced a level along its row, or a key beside it where letters might be parted | A race alone only parts letters |
| | It has gone, and a named mark is in its word | It let go of nothing |

A read lists as watched the slots of each knot that had a held mark, a holder, a doubtful space, or a race with a level on it. A key there is read, and so is watched in turn.

Two things are assumed of the rule, and only seeds check them. A key that saw everything changes nothing but its splice where no hold bites. And the survey's shortcuts (spent runs,
long words, a Ctrl-Z that leads back, abridged text) leave out nothing that the rule reads. **Run the long test after any change to the rule or the survey.**

## What the test found

| Fault | Cure |
| --- | --- |
| With many spans, settling applied the rule for slots to *every* fragment. So any large revert wiped all holds in the document. | It does so only where nothing was ever read |
| A region's first slot was counted as read, though it keeps its flag | It is left to the rule for slots |
| Markers and soft spaces were taken as given | They are unrest |
| A key that had just gone was no event, so text that it had raced passed for a fence, and a run that it had held for spent | Absent keys count for both |
| The unrest began in the middle of a step, whose text was then given | It begins at whole steps |
| A held space that is hidden as spare has the flag that the rule for slots gives it | Watched slots |
| A knot reached beyond the word at a key, through text that had split a word (five stories) | Watched slots |
| A key that let go of its word left all regular, so stepping back over it was not read | The last row of the table above |
| A key that saw everything got a derived space, since a reverted letter lay in the gap; or a spent run decided a space | The rule: `are_as_left`, `are_one_word`, `live_marks` |
| The port: a restyled site was not met; a shortcut missed a cut stop; an atom was taken to act because a revised one held its marks | Mended |

**Wrong guesses.** I asked that spaces be read from single keys and not from atoms, which forms words (`kalendardays`). For the knots I first widened the survey, and then
changed the rule so that a spanning word held nothing. Each ended one story, and the next run had three more. Letting the read say where it must be repeated ended them, and the change of rule was taken out again.

## Cost

The machine had a load of 60 to 175 on 32 cores, so these are shares of profiles and orders of size.

| Change | What it ended |
| --- | --- |
| Atoms by knot and on demand, and no holds unless a key saw a mark otherwise | The model's whole view for each key |
| A page's words and spaces are worked out once in a reading | `words_over` fell from 42% of `tests::random` to 10% |
| A hold is shared by its atoms, and its needs are tested once | 16,000 words overwritten: the revert did not end in 25 s, and is now linear |
| Sites are kept up to date from key to key, and found by index. In the rule: one value types back one site of a run, and 16 values keep up a hold. | 10,000 overwrites of one spot and their reverts: 13 times the steps of 1,000, where it had been quadratic. That counted the skipper's blocks, which are no longer counted. |
| What a version holds is remembered between reads (`recall.rs`) | Two of four seeds of `tests::random` ended in 12 s, where none had in 22 |
| So are a key's words | They fell from 49% of `tests::crowd` to 12% |
| A read first tries without the keys' words | The rule fell from 78% of 120 moves of blocks to 50% |

## What is left

**Replicas can still differ.** These seeds of `tests::words` fail, and are not traced. `SEEDS=N..N+1` prints each story, shrunk.

| Seed | Check | Story |
| --- | --- | --- |
| 2030691 | `regions` | A key far inside text that split a word saw a racing run reverted, and arrives where that revert is undone |
| 2093428 | `regions` | A run with a Ctrl-Z is reverted, under a reverted run that had split its word. Its word stays. |
| 2036811 | `past` | A step back over the Ctrl-Z of the one key that held a partly reverted run |
| 2022748 | `rule` | `it['s\|now.]`, `[now.\| th]`, `e`, and Ctrl-Z of the first two: the engine reads `itthe`, and the model `it the` |

The first three lie where the survey's shortcuts apply, so run them first with those off. `tests/exact.rs`, sync's `take_backs_in_text` and the simulator's seeds were not run with this code.

**A read costs as much as its region's whole past, and in text that all edit at once a region is the whole text.** So `tests::random` (615 seeds, of which the first four took over 30 s of processor time), `tests::crowd`,
the tests that use `sample_history`, and those of many moves are far too slow. In `random`, 65% is what past keys saw held, worked out again because each move changes the markers. No memo cures the rest: in `crowd`, gathering is now 39% and the rule 43%.

The cure is to keep a reading, with the absent keys too, and to ask it only about the knots of a step. A version is then one more `Sight` of it. That needs:

1. Cells and keys whose numbers outlast insertions: ranks with gaps, and keys in order of arrival with their age beside them. Today both are indices, and a span is a range.
2. `Held` by cluster of knots and sites, so that a key settles only its own.
3. For moves, leaving out a restated cut that no other key saw in effect, as a spent run is. Today it makes all the moved text unrest, and joins source and destination.

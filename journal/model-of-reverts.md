# Tuning the model of reverts

> **Replaced.** The word engine and its model never ran on a peer, and are deleted. 492499d6 is the last commit that has them.

[words-as-the-unit.md](words-as-the-unit.md) says why the model is on slots, and `crates/retract-model/README.md` has the rule. This page has its counts, what was tried, and what is left.

**The target was no fault in 30,000 unseen stories, and it is missed.** So is the limit of 2,000 lines: the model has about 2,670, or 2,200 without comments and blank lines, of which about 440 are the origin's policy.

## Counts

Tuning used seeds below 10,000. The seeds here were played once, after the last change of the rule, and none of their stories was read. The judge is the one with live work, the settled rules and the seven corrections below.

| Ingredients | First seed | Stories | Fail | By kind |
| --- | --- | --- | --- | --- |
| All, with live work, choices and settling | 87,000,000 | 9,600 | 212 (2.2%) | word-formed 49, choice-wrong 44, garbled 25, typing-matters 23, original-missing 21, word-stays 14, spacing 10, misplaced 7, unreported 5, intrudes 5, edit-differs 4, typed-word-lost 4, merged-unmarked 1 |
| None | 88,000,000 | 7,800 | 39 (0.5%) | original-missing 19, word-stays 6, intrudes 6, word-formed 4, typing-matters 3, misplaced 1 |
| All, with real contracts' words | 89,000,000 | 2,400 | 54 (2.2%) | word-formed 19, choice-wrong 9, typing-matters 7, word-stays 4, spacing 4, intrudes 3, garbled 2, original-missing 2, edit-differs 1, typed-word-lost 1, not-held 1, misplaced 1 |
| The six old ones | 90,000,000 | 7,200 | 13 (0.2%) | original-missing 5, word-formed 2, unreported 2, intrudes 2, typed-word-lost 1, word-stays 1 |

The machine had no time for 30,000 of each: a story with all ingredients takes about 0.2 s.

All 51 semantics cases pass, with their reports. So do the 135 drafting cases that select no clause, in three ways of typing, raced and not, by text, `kept`, `stranded` and `merged`; `4545` is read as `45 45`. The other reasons to check,
and refusals, are not the model's. Of the 15 cases in `tests/more-cases.toml`, 12 passed when I tried them. One expects racing words to be joined, one that a word which an agent streams again is mended, and one splits an entry in two.

The word model had 44 of 30,000 (0.15%) with the six old ingredients, and 4 to 6 of 3,000 with none. That judge did not ask for holds outright, nor look at spacing, so the figures do not compare directly. Still, **on edits made in turn
this model is no better: about level with the six, and about three times worse with none.** Some of its faults there are words formed without a race, which the word model never had.
What it has gained is that the engine can equal it, and live work, moves, choices and settling.

## What was tried

Each row is one round of fixes, measured on tuning seeds. Fixes within a round were not measured apart, and the judge changed where it says so.

| Round | Stories that fail |
| --- | --- |
| First draft on slots, six old ingredients | 24 of 480 |
| A held edit is read as its holder saw it; a hold that an older run's agrees with does not bite | 16 of 1,440 |
| Enclosed values are atoms of their own; typed-back pins do not chain | 21 of 2,880 |
| A mend cancels its deletion, in place of stand-in letters; an atom is dated by its own last key | 8 of 2,880; with two more fixes, 32 of 6,000 |
| The judge gains live work and choices; rows break when anyone comes near | 203 of 720 |
| Rows go on; an edit that ran into a row is read without it | 106 of 480 |
| The place is chosen at the first letter; a replacement goes before its cut | 80 of 480 |
| Holders see others' edits read apart; words that never met stay apart. Without choices. | 32 of 720 |
| Once apart, always apart; sites are met at the row's cut. Without choices. | 36 of 1,200 |
| All ingredients again, with choices | 122 of 3,000 |
| The judge's corrections; choices pin whole atoms and give way to the words that they leave | 45 of 2,000 |

The ways in which a row ends were measured one at a time, on 420 stories of two typists:

| Left out | Fail |
| --- | --- |
| Nothing | 22 |
| Someone splits a word that it ended | 22 |
| Someone erases in a word that it split | 22 |
| Its right neighbour counts only if no whole row came to its left | 22 |
| Someone changes only words that it wrote | 3 |

The last was wrong for a row that is typed against the next word, where a colleague's word looks like a suffix. Limited to words that are wholly the row's and stand alone, it gives 3 too, and still ends the row of an agent whose last word a lawyer has made a plural.

## What failed, and wrong guesses

- **Stand-in letters for a mend.** The retyped letters kept new slots and shared the old ones' marks. Each later reading had to know of that, and about a third of the faults that I read in one round had a mend in them. Cancelling the deletion at the origin removed most, and the code for stand-ins.
- **Letting go at a parting.** A separator typed between two runs' letters ended the holds across it. It fired when someone erased ` million`, and did nothing for a site's hold. Letting the row go on makes it needless.
- **Reading a row again at its last key, with that key's view.** It then holds what it never saw when it made its cut: a word written later, or the side that a revert has since shown. This caused more faults than anything else, and has three cures:
  an atom's date, a row's sight, and asking which key saw a site. One view for the whole row, that of its first key, may be simpler. I did not try it, since a key that joins a word which has just returned must hold that word.
- **The page without an edit is no page that anyone saw.** Letters meet on it that never did, as in `whole.final`. Deriving spaces there by the usual rule still joined some. They are now apart unless they have met.
- **Placing the whole row again at each key.** A review or a colleague then moved letters that were already typed, which formed words. Only a key that changes a letter's kind may move it.
- **A replacement after its cut.** Typing before it then has to pass the hidden original at every word, and that garbled two typists on a slow line. Before the cut, only typing beside restored text has to.
- **Choices that beat every hold.** They formed words in up to 25 of 2,000 stories. Pinning whole atoms, below the hold of a word that the reviewer saw, left 14 of that kind. I read two: a race that `keep` had brought back, and a fault of placement.
- **Collapsing any two spaces that nobody typed so.** Two typists on a slow line make such pairs all the time, and lose their carets. Only a level may collapse them.
- **Holding on through an atom whose word no longer shows.** It turned a formed word into a word that stays, and was no gain.

## Where the judge asked too much

I wrote these, the judge's author agreed, and the lead confirmed them before the judge was changed: an empty live edit was played in two ways only; `original` may let go of reverted words that only the deleted correction held; either length may be seen
of a replacement that its run is reworking; a stream after a stop is a new replacement; two spaces that a race gives may show after an undo; and two ways in which its carets went where a real one cannot.
One more is not confirmed, and is in the counts: a word that settling with `keep` brings back from a race is judged as if the kept edit were out.

## What is left

| Kind | Cause | A way on |
| --- | --- | --- |
| An original stays away, reported | Someone joins the last word of a long replacement to the next, and so encloses the hidden original. It is the commonest fault that I read in stories without ingredients. | The key moves the hidden text out of the word, with markers |
| A word stays or is formed | A stream goes on inside a word that a lawyer has added to, as in `proof[\| exceed]-based`, and a third edit then changes a half | End such rows by one plain test, in place of the four in `is_entered` |
| `keep` shows or loses a word | A run's passages lie on one another, and only one is contested | Let passages that share a slot be chosen together |
| Garbled, or two spaces | Two type at once beside a derived space, and each writes it as a slot | Give that slot one name on all replicas |
| Typing matters | A review lands between two keys of a row, and changes which earlier edit it is tied to | Tie at the row's sight |
| A stranded word is inside a sentence | The sentence's stop is another run's, or the word was typed before a hidden stop | Not known |

`is_entered`, `surrounded` and `place` grew by cases, and are where the lines should come back from.

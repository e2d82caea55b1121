# Words as the unit: which design, and why

> **Replaced.** The word engine and its model never ran on a peer, and are deleted. 492499d6 is the last commit that has them.

The rule itself is in `crates/retract-model/README.md`. [model-of-reverts.md](model-of-reverts.md) has how it was tuned, with its counts.

## The problem

The policy of rules 3 guesses at each key what a later revert might need, and each revert repairs the guess. Six days of patches took the judge's failing stories from 6% to 1.3%, and the last of them moved nothing.
About half of what was left was that the way of typing changed the result. The same guessing made 10,000 overwrites take 1,765 ms, where storing the splices alone takes 29.

## Two earlier models

Both were written before this crate, each in about 1,200 lines, and played against the judge as it then was. Neither was timed. The figures are their authors'.

| Stories that fail, of 3,000 unseen | Rules 3 | Derived from word versions | Decided once, at the revert | Decided again after each race |
| --- | --- | --- | --- | --- |
| No ingredients | 58 | 4 | 1,421 | 4 |
| All, as the first model played them | 37 | 3 | | |
| All, as the second did | 61 | | 1,283 | 8 |
| Drafting cases by text: pass, fail, not modelled | | 112, 12, 15 | | 119, 5, 15 |

**Deciding at the revert.** An edit stores its splice, and a revert stores which slots to show and hide. Decided once, nearly half of all stories fail, almost always because an edit raced the revert: of 12,164 raced reviews, 5,190 gave
another text and 1,042 another number. Deciding again whenever a racing edit arrives is as good as deriving, but servers must then write changes that nobody asked for, and the text is wrong until they do.
Merging concurrent decisions slot by slot made peers answer each other without end in 64 of 480 stories. Deciding every race by whole words tore the text of 117 of 1,465 pairs of typists at one spot.

**Deriving from word versions.** The text is a sequence of words that never change, a key ends some and begins others, and a revert stores only a level. Races, undos and the way of typing are then right by construction.
Its variants showed what matters: with every key an edit of its own 269 of 1,000 stories failed, with no holds 27, with new text always at the end of its gap 29, and with all three rules 3.
I played it once more before starting: **44 of 30,000** from seed 0 with the six old ingredients (25 originals missing, 11 words that stay, 5 misplaced, 3 typed words lost).

## Why that model was not kept as it was

It cannot be put on the real structures. Its words have an order of their own, and two live words can share a letter, where the checkout has one order of slots and shows each once. It also needs each key's words to be stored or derived,
which old changes lack. An oracle that the engine cannot equal is no oracle. So there were three ways on:

| Option | For | Against |
| --- | --- | --- |
| Word versions on slots, with a slotless copy for the second of two racing spellings | Both spellings always show | Anchors, authorship and carets all assume that a slot shows once. Two typists before one word see it doubled until each types a space. |
| The origin records each hold, and replicas only apply it | A tiny frozen rule, and no old views at a revert | Each contested key runs the policy, as now. Old changes have no holds, so they would need a second reader. |
| **Marks on slots; rows, words and holds derived where a level bears** | A key stores its splice alone. Old text is read by the same function. Letters keep their authors. | The whole rule is replicated, so it is frozen under its number. Keys that race inside one word merge, as before. |

The first two were worked out on paper only, and not built, so the trade-off between stored and derived holds is argued and not measured. The third was the engine's proposal. What settled it was old text: a new revert of it must be as right as one of new text.

Word liveness became one hold: an atom holds every older atom that it overlaps. That removed the words of single keys, the change that handed a word back after typing against it, and the hold for a word whose every heir was ended.

## The five open problems of the word model

| Problem | Now |
| --- | --- |
| A colleague's key or a revert breaks a row | A row goes on through both, and an edit that ran into a row is read without it |
| Racing keys in one word give two words | They merge, and are marked. Whole words that race show both spellings. |
| Placement cannot see the future | A key rewrites its row's letters when it shows that they are of another kind, such as a whole line |
| Moves were a simplification | They are the engine's markers, and all cases on moves pass |
| A space does not part `2,5` from `$` | Still so. The two are separate atoms, so each is reverted alone, and the value is marked `merged`. |

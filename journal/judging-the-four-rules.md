# Judging the four rules of reverts

## The problem

The judge named one fault a story, of 21 kinds, and about one story in 13 had one. Most break only our own rules of order and spacing, so
the count said little about the promises, and a story that ended at a lesser fault was never judged further. Four rules have no exceptions:

1. Nothing is lost, and nothing is silent.
2. An undo is exact, and two reverts equal one.
3. No choice or settlement forms a word.
4. Whatever stays or stays away lies in a passage that someone else changed.

## Options

| Option | Result |
| --- | --- |
| Ask the engine's own audit | Not taken. One mistake would hide in both. |
| Compare whole words with the plain inverse | Not built. After `delay[|-based]` and `delay[| fault]` the ledger gives all of `fault-based` to the agent, so hiding the lawyer's `-based` passes. |
| **Follow letters** | Taken. Each word of the ledger lists its letters, and a splice hands on those that it leaves. A page's letters follow from its words, which are drawn once. It took 40 lines. |
| End a story at its first wrong word | It hides later breaches. The four rules need no right text, so the story now goes on, and the older kinds and counts are frozen at the first fault. |

Every revert and undo is also undone, and made on two peers at once, on copies. Each raced replay is audited too.
A story takes about twice the time that it did. Reading reports newest first, and only while something is untold, saved a third of that.

`tests/planted.rs` plants a fault for each of the seven kinds.

## Wrong guesses

- `letter-hidden` first excused any letter of a word that had lost its place. That passed the hidden `-based`. Now someone must also have written there without having the letter on their page.
- A missing word was looked for whole in the reports. But `6674` is the entry for `664` that a colleague had typed into, and `e`, `x` and `pert` can be in two reports. Pieces now end wherever their letters' histories differ.
- Stories with a race were taken to be repeatable. Ties fall by the runs' names, which hash the rules number, so raising that let a failing story pass with no fix.
  `play` and the stories in files now try six sets of names.

## Where the judge was wrong

| It said | Why that was wrong | Now |
| --- | --- | --- |
| An original must return after `monthly[ \|-]penalty` | Rule 4 of reverts keeps it away where its two sides are one value | Allowed for that hyphen alone. A test refuses one a word earlier, inside the replacement and after it. |
| Two lagging typists garbled a text | It guessed each caret from the text, and took one typist's space for the other's, or the `a` of `draft` for a typed one | The caret is moved by the patches that arrive, as an editor's is. The text must still be just what both typed. |
| A letter was hidden | Its word had been typed back, and the ledger cannot tell which of the two shows | Counted as staying away, so it must still be reported |
| A letter was hidden by an undo | The undo was exact, and the letter had stayed away before | The earlier text is judged, and the undo is not blamed |
| An original stayed away outside any changed passage | A paste had altered the run's words in that sentence, which supplies them all | Allowed, as it already was for the words that stay |
| A letter stayed in silence | Someone had typed it again while it only stayed | It is no longer followed |

## The first measure

From seed 71,000,000, on the released engine with only its rules number raised, by the judge as it was before the last five of those mends.

| Stories of 3,000 | Every ingredient | Plain |
| --- | --- | --- |
| With one of the older kinds | 237 | 83 |
| With a breach | 141 | 28 |
| `letter-hidden` | 6 | 8 |
| `silent` | 61 | 16 |
| `unmarked` | 14 | 0 |
| `undo-inexact` | 2 | 1 |
| `twice-differs` | 1 | 2 |
| `choice-forms` | 58 | 0, as no choice is tried |
| `uncontested` | 5 | 2 |

So rule 4 nearly held already. Three of its seven were pastes, and three were letters typed again while a revert or a colleague was at work on their word.

## After the first fixes

With the audit, the marks and the first fixes of claims and choices. The later figures are by the mended judge, so they are not strictly comparable.

| Stories from seed 71,000,000 | With a breach: before | After | With an older kind: before | After |
| --- | --- | --- | --- | --- |
| The first 700 with every ingredient | 32 | 5 | 60 | 49 |
| The first 600 plain ones | 4 | 0 | 16 | 12 |

Two of the five are new, both settlements with `keep`. The audit, with the judge's two mends of how it looks for a missing word, ended 60 of the 61 `silent` stories and all 16 plain ones.

## What it still cannot see

A second reader found these. They are not mended.

- It does not know where a hidden letter lies. So letters that stay away count as told if any entry or formed word has them, which a single `s` or digit nearly always meets.
- It follows letters and digits, and no signs.
- A word that was typed back, or a letter that was typed again while it only stayed, is left to the older kind `typed-word-lost`.

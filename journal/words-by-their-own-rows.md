# Which words someone wrote

**The problem.** Choices, settlements and the `merged` mark all ask whether someone wrote a word. They asked it of pages that had really stood, and those hold a colleague's
unfinished keys. Two sets of exceptions had grown to allow for that: `Life::finishers` for choices, and `typists.rs` for marks. They erred both ways. Half-typed `de`, `$700` and
`promencumber` passed. Finished `decide` and `encumber` failed, so the last step of a choice broke a right word into a wrong one.

**The choice.** Lay each row of keys on the page that it began on, with nothing that others did meanwhile. What is new there is written (`review/repairs/written.rs`).
That is also what the judge's ledger records. Choices always ask so. Marks ask so only where rows have met, since elsewhere the real pages give the same answer more cheaply.
Both sets of exceptions are gone.

| Step, on 800 stories from seed 72,000,000 | Choices that form a word | Unmarked words |
| --- | --: | --: |
| Before | 1 | 2 |
| Rows on their own pages | 5 | 2 |
| A row ends at a key in a colleague's letters, and where a colleague's whole row has changed its word. Marks use it. | 2 | 1 |
| A row follows its hop, and ends after a cut of several letters. The sieve is wider. Only the failing seeds were played again. | 0 | 0 |

On 900 further stories from seed 73,000,000 no word was unmarked, and two choices formed one. Both were [reverts with `keep`](#a-revert-with-keep), and one is still open.

**Cost.** `retract-bench engine` on two documents gives the same digest before and after. In three alternating runs of a debug build on a busy machine, a report took 25.8, 30.4 and 23.5 ms before,
and 26.2, 24.1 and 27.5 ms after. That noise would hide a change of 10%.

Nearly all the work was in telling where a row ends. A run's next key at the same caret may come an hour later, after a colleague has rewritten the word.

**Marks needed a wider sieve too.** Two typists who each see every key of the other form words with no race, as in `200 months` from `client[s]` and ` 200 month`.
So does a claim that turns a space soft while someone types before it. Both are now looked at.

## Options that were not taken

- **Trying each choice on a copy, and withholding it if a new word is marked.** Not built. The marks had the same blind spots, and two of the five failing stories had a right choice until its last step broke it.
- **Asking the new reading for every mark.** It reads at most 384 characters on each side, where the old one reads both ends of a gap of any length.
- **Ending a row at each blank.** The second word of a row then starts on a page with the colleague's letters, and `defend.Seat` counts as written.

## What failed

- **Always leaving out a colleague's unfinished row.** A word that was typed into the gap of their backspaces then joins the letters that they had erased: `withholdIntend`. Such a row counts as finished.
- **Taking a word at the edge of what is read for whole.** `-850` passed, since `fair` lay beyond twelve hidden words.
- **Looking for the next character beyond that edge.** It was a colleague's key, a slip or a later edit, so right words failed, and choices left two spaces in their place. Three versions each brought
  two or three new `spacing` seeds in 1,200. Now a place is read again, more widely, if a word reaches its edge.

## Limits

A place with over 192 rows among its next few words is not judged. A choice trusts its words there, and a word at which rows met is marked.

## A revert with `keep`

Its repairs were those of the default, less the ones in kept passages. So nothing judged where a kept word met a restored one: `advancesafety`, `calendar869`. The repairs are now worked out
again with the kept edits left in effect. Such a revert plans its repairs twice, and its choices too if any repair is due. Where edits have raced, repairs still leave a word as it is, and mark it.

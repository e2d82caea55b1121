# Whole words after a choice or a settlement

**The problem.** The judge found a word that nobody wrote after `original`, `restore`, `remove` or `keep` in 58 of 3,000 stories with every ingredient.
The first 21 were shrunk, and hardly two had the same history. All had a version in common that had caught someone in the middle of a word, or that lacked a repair.

**The choice.** One last step looks each new word of the result up among those that have stood at its place (`review/whole_words.rs`). It uses the reading of history that repairs use.
A word that fails is parted into written words or made whole, and returning scraps stay away. Only if that fails is the settlement withheld, and `original` then does what `exact` does.
It replaced the test that `keep` had of its own.

| Step | Of the 21 shrunk stories, still forming a word | Of the 58 whole stories |
| --- | --- | --- |
| Before | 21 | 58 |
| Look words up as repairs do, and mend them | 5 | |
| Count no word that its typist went straight on from | 3 | |
| Trust a word on the page only if it touches nothing there; count no scrap that only a merge showed | 0, later 1 | 11 |
| Read the place by slots, not by offsets. Check two words that touch, as in `Escrow.date`. Keep upholding repairs. | 0 | Not counted again. Of the 11, one was left. |

With that step and some of the refinements below, 900 further stories from seed 71,002,000 had no such word, where 13 had one before. Of 400 from seed 93,000,000, one had.

## Options that were not taken

- **Trying each choice on a copy, and withholding it if `merged` grows.** An earlier trial ended 14 of 99 failing stories so. It copies the document for each outcome, and mends nothing.
- **Leaving the value as the default has it.** `restoring` already did that for words that no version had. Used for all, it gives `lease .` where `lease reside.` is right. Not built.

## What failed

- **The repairs' own notion of a written word is too kind.** It counts whatever another edit has found on the page, so also `test` before a slipped space.
- **Whatever one row of keys both types and erases is unfinished.** That lost `receipt`, which a lawyer had typed, gone on from, and erased with her next keys. A word now counts once it has lasted three keys.
- **Reading three visible blanks on each side.** A word inside a long deletion then has too many changes around it to judge, and was trusted.
- **Reading three blanks of any kind.** A colleague's racing words can lie inside a word, so `ed` of `excessed` seemed to have stood alone. Blanks that were not on the writer's page now count a fifth.
- **Any next key of the same run as going on from a word.** A colleague had often deleted the word meanwhile, and `original` then left it out, as in `Enter  rent`. The key must now change that very word.
  A test that is too strict shows as a doubled space, so compare the judge's `spacing` seeds after each change.
- **Sparing each sentence as it read when its full stop was written.** It mended one more story, but kept words that `original_deletes_no_sentence_that_its_preview_kept` wants gone. Only lost stops count.
- **Making `ated` whole.** Letters that are typed after the preview are promised to stay as they are, stranded. They are exempt.

## Limits

A place with over 192 changes among its next few words is not judged, and its words are trusted as before. A `keep` whose moves join letters from two places is withheld, not mended.

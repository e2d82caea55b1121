# The last breaches of the four rules, and a stricter first rule

## The problem

After [the first fixes](counts-after-the-first-fixes.md), 6,000 stories still had two hidden letters, three lost words, an inexact undo and an
uncontested word. A [second reading](checks/changed-tests-since-492499d6.md) had found rule 1 judged only in part, and one expected text set to the engine's.

## Method

Every failure of 1,000 stories of each kind was shrunk, and so was every grave one of the other 4,000. Those and all stories in files were played
after each change, which takes half a minute. A throwaway printer of each operation's effects and of the slot order found most causes in one reading.
Whole counts, compared seed by seed, looked for losses. They found four that the shrunk stories could not.

## What each change gained

The numbers are shrunk stories that pass now.

| Cause | Change | Gain |
| --- | --- | --- |
| A mend withdrew its keys, but not what they had claimed and released, and then judged the word anew | Keys that retype what they erased are withdrawn with all their asides, and nothing is judged. That holds for anyone's letters. | 3 |
| A row that had erased through the next word was never mended | The retyped part ends at a blank | 2 |
| An ending went before the letters that a colleague was erasing, so those could not return | It goes after them, where a racing one would be. The mend lifts the ending's cover of them, or vetoes its passing claims. | 1 |
| An erased soft space ended a cut, so the replacement went into the middle of its original | Such a key is passed over | 2 |
| The probe of a site lowered the time by which the way back was then judged | The way back starts from the seed's time again | 2 |
| A row went on through a selection that overwrote a colleague's ending, or over text that it erased only later | Both end it | 2 |
| A lasting hold took in a word that a colleague was typing, for good | Passing claims do not extend it | 3 |
| A word between two backspaces hopped to the word that was going | The colleague's backspace is found also if it erased their own blank | 2 |
| An undo hid the ending that it brought back, and a later revert kept it | Both keep its word | 1 |
| A cover stopped at a letter of a third spelling, and left `er` of `encumber` | It passes such letters | 2 |
| An erased blank tied an insertion to a later cut, across a colleague's word | It ties only what was next to it when it went | 2 |
| An heir upheld a cover whose condition had failed | Such covers are not inherited | 1 |
| The window left out the middle of a long gap, so two words seemed to have been one | The gap parts them, unless a claim says that they were one | 1 |
| An agent cut a sentence and streamed its first word again. A word typed over that stood inside the returned sentence, or kept its first word away. | It goes after the rest of the cut, and the first word returns | 9 |
| An original that a parting key freed came back against the next word | The release writes the soft spaces that are missing beyond the caret | 1 way of typing |
| A spared sentence reached to its trailing blanks, over words that had come between | It stops before such words | The test of claims |

Three plain stories under callgrind, before and after all but the last few small changes: edits took 238.8 and 239.3 million instructions, and reverts 869.2 and 867.7.

Whole counts, compared seed by seed, in failures of any kind. No count of all 6,000 stories was made. The last row includes that day's fixes of line ends.

| Seeds | Every ingredient: before | After | Plain: before | After |
| --- | --: | --: | --: | --: |
| 500 from 71,000,000 | 33 | 33 | 10 | 8 |
| 450 from 71,000,500 | 35 | 28 | 9 | 7 |
| 400 from 72,000,000, from the first half of these changes on | 23 | 20 | 10 | 6 |

## The judge

| It was lax | Now |
| --- | --- |
| It followed no signs | It follows every character of a value, but a sign that an edit only drew into a word or out of it |
| It skipped spellings that were written twice | A writing is lost if it and its twin both showed on one peer, or if the spelling is gone |
| A missing letter was told if any entry or formed word had it | The entry must lie in or against a sentence that has words from around the letter. If its whole sentence is gone, any place will do. |
| A lagging typist's text was checked only to its last word | All of it is, but for spaces |
| No test showed where two excuses end | Each has near misses that are refused, and a sentence in the rules |

| It was wrong | Seeds | Now |
| --- | --- | --- |
| `Represent-evidence` joins the two sides of an original, but it knew only the left neighbour of the time | Plain 71002702, 71002992 | The sides are the replacement's first word, or what overwrote that, and the word before it |
| An undo's word had lost its sentence, but a move had taken away the words by which it found that sentence | 71000834, 71002973 | What overwrote a neighbour is a neighbour |

So three of the five losses were none: rule 4 of reverts keeps those words away. One is left, 71000582: a compound was typed across the edge of a move, and the move's revert parts it.

## Wrong guesses

- Resetting the probe's time for both ways made a long replacement short around a colleague's word, and hid an original (72000206).
- A mend that withdraws asides also revives what they released. An erased slip, and the same slip in another word, then held a word for good (plain 72000442). The rest of the word must be older than the keys.
- It also withdrew a soft space that showed, so the mend was given up and the key held the next word (71000781).
- Letting every returning letter bring its word changed no story.
- Letting a parting key release the holds that came with its value claim changed none either: after a revert the key no longer finds that site.
- Reviving the repairs of an earlier revert of the same run would make more texts depend on the state alone. It was not built, since previews and choices suppose a revert without them.

## Left

- A word that is typed before a replacement while that is reverted stays after the original, and a splice puts it before. That is most of `typing-matters` in dense stories. Moving it would move the typist's caret across the original.
- A change inside a streamed first word takes that word's place in the returned sentence (`mutual Compliance`). A written case asks for that, and the judge wants both words.
- The part of a hold that ends with a paste is not found when the hold is released. Finding it by its place in the edit ended three of five such covers in one story (71000065), and mended none.
- A later edit can judge an old hold again, over words that the run has written since.

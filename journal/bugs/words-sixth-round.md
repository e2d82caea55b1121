# Wrong words after a revert: the sixth round

The author of these fixes shrank the failures of 1,000 plain and 2,000 full stories from seed 93,000,000. The stories are the last five of
`retract-traffic/tests/stories.txt`, and each failed before. [testing.md](../../docs/testing.md#generated-drafting) has the counts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An undo gave `TheStock`, or two spaces | It wrote no repairs if the levels were as before its revert. But another run had been brought back and taken back anew, which ends its repairs and choices. | `leads_back` |
| A lawyer erased a letter, an agent replaced the word, and the lawyer typed before it. The agent's revert changed nothing. | The old erasure passed for the start of the lawyer's row of keys | `Sight::has_lost_its_word` |
| `places` left out words that an undo had not brought back | It asked only each author's earliest edit, and only the heir of a cover, whether it had seen the revert | `left_by_undo` |

**Gain.** Small. Of those 2,000 full stories 168 failed before and 163 after the first two fixes, with other fixes between. The counts of fresh seeds stopped at 3,000 of each kind, after 15 minutes.
Their five lost words (61000353, 61001621, 61001856, 61001925, 61002835) and twelve garbled texts fail in the same way before these fixes, and were not traced.

**Cost.** No format changes. An undo reads the effects of the reverts since its own. Speed was not measured.

**Tried in vain.** Counting backspaces as one row although a colleague's words now stand between them (`key_before`). It ended no seed, and made `original` leave a scrap in one.
Whoever overwrites a replacement inherits its run's covers inside a separate cut beside it, which gives `Revenue . Belief.` (in `open.rs`). Leaving that hidden text out of the
site in `Site::leave_out` ended this, but `original` then left another run's words in `an_insertion_hides_nothing_that_a_choice_has_brought_back`, so it was undone.

**Traced, and left.**

| Fault | Cause |
| --- | --- |
| Keys and a splice leave another original away | Two splices at one caret are two edits, and their keys are one row, so rule 4's deleted surroundings differ |
| `lasspan`, after two typed before the first one's own word | Keys among a run's own words take the fast path, which writes no veto of a colleague's passing claim |
| A number's `$` stays | `556 $` is one value while the next number is being typed, and a colleague's claim holds it |
| A word stays away once only the deletion before it is taken back | The claim of the typing that followed does not need that deletion. Making it do so would change every claim of a typist, and was not tried. |
| A hyphen keeps an original away (known-16) | The original lies between the hyphen and the word, and is reported. Returning it takes a move of hidden text, or a copy that two reviewers would write twice. Neither was tried. |
| `veri`, where a revert lands while `verified ` is typed before `$191,250` | The judge reads `veri$191,250` as one word, and the engine as two. The typist's letters rightly stay. It is still counted. |

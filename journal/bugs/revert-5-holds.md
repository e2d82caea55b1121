# revert-5: a claim holds too much

Open. With revert-6 and revert-7 this is known-4. The letters are those of the causes that were found by reading shrunk stories.

**How it showed.** An original stayed away, or a run's word stayed, outside rules 3 and 4.

## The family: built, and taken out again

The commit "Repair words that nobody wrote, and hold only what a replacement's edits made" has it, and the commit that takes the family out can be reverted.

| Cause | What it did |
| --- | --- |
| E, I. The walk of `Site` took separate edits for one replacement, stopped at others' words, and read keys and splices differently. | `rules/family.rs` follows what the edits name, from marks and origins near them, up to 400 edits. It decides whether a replacement is short, whether a word still stands, and what the original is. `original.rs` is gone. |
| An unrelated key judged an old overwrite again, and held what the run had written since. | `Site::is_outgrown` leaves the claims alone if the run has worked there after its words were changed. |
| F. What stood beside an original was read with today's reverts, so a whole sentence was not seen to be one. | `Site::was_there` takes the levels of that time. |

Of the 9,600 stories from seed 0, those that had failed by a missing original or a word that stays fell from 89 to 63, and by the way of typing from 143 to 100.
Seven of the 13 excused seeds passed, as did all drafting cases. **But typed words were lost more often on unseen seeds:** 6 in 2,400 from 5,000,000, where
the first 1,700 had shown 1. No harmful kind may rise, so it is out. In seed 5001618 a whole line does not return with an undo. The likely cause is that
`has_lost_its_sides` now takes a neighbour that is only taken back for a deleted one. Use the new `was_there` for the test of a sentence alone, and count again.
Seed 5000476 also lost a word only with the family, and was not traced.

**Wrong guesses.** Reading covers at an earlier time made a resend build other bytes, since digests leave out different dead marks on each replica.
Only writers and deletions are read so. The new texts also showed that the outcome of `keep` missed an original on an earlier line (`Scene::take_in_originals`).

## Next, after the family is back

1. **G, H: lost words.** `Claim::keep` excuses every idle deletion, also a third person's that is only taken back, so its undo does nothing (seeds 7530, 8426, 8117).
   Let holds and supplies excuse only the judged run. That alone formed words before, which repairs now cure.
2. A paste supplies the letters that show of a changed word, and not its other spelling (2038, 5846, 8223), and is judged again for later words (5041, 8179).
3. A hold keeps all the site's words, and not only the family's. A run that wrote over a third person's correction loses that (8479, 8440, 8578).
4. Lost surroundings and typing back still use the walk (4421, 6130). **more-3** belongs here: `is_typed_back` reads only at the hidden text's own offset, and must also look past the shared `,`.
5. **`6. Mutual Compliance mutual.`** The streamed `Mutual` sits after all the hidden text, so covering the old word gives `6. Compliance mutual.` The agent's word must be placed after the one that it repeats.
6. **editor-21**, and revert-6's misplaced lines (4715, 7516, 5019), are about placement and were not tried.
7. A slip beside a soft space that shows can pin it, and leave two spaces (1401, 9023, 12050).

# Wrong words after a revert: the third round

The author of these fixes shrank every failure of 9,600 generated stories, about 210, and grouped them by cause. A port of the promise checker's
phrases (`retract-traffic/tests/phrases.rs`) added 8 failures in 25,000. No cause had more than seven stories. Each fix was switched off by itself, to see that
some story fails without it. Those stories are the last 24 of `retract-traffic/tests/stories.txt`. [testing.md](../../docs/testing.md#generated-drafting) has the counts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An original or a typed word stayed away, though a neighbour stood | A neighbour that had gone with a revert or an undo counted as deleted. For a reverted edit, the neighbours were those of the edit's time, not the revert's. | `has_lost_its_sides`, `Sight::turned_at` |
| An undo left out a typed word | A deletion that had raced the run, or come before it, counted as an overwrite of what its revert brought back | `Site::overwritten` |
| After a race, a long passage was held as a short one | Lamport times put racing text between two halves of one cut | `Site::width_at` asks the graph |
| The last word of a restored sentence was missing | It lay against a later cut's word, and was taken for part of it | `Site::leave_out` |
| `Surety` stayed after its run and the change to `Suretys` were taken back | A paste supplied the letters of a value that a third run had changed | `paste::supply` |
| `pursuan basis t` | A replacement went between a word and its hidden last letter | `place::hidden_ending` |
| `Partner 68.2% ing` | A suffix went after the words that its run had cut | `place::is_ending` |
| `x Copyright`, when an undo raced | A cover left out the letters of a word's other spellings | `Site::cover` |
| A typed word was lost beside a word that its run would hide | It was taken for a scrap of that word | `Spot::scraps` |
| A moved line landed after a word that was cut from the next | Only an agent's whole line was kept out of such a cut | `Gap::place` |
| A passage was taken back, and its claims stayed | Mended keys and erased soft spaces were in no passage | `review/idle_keys.rs` |
| A revert of a passage took a new line too, if that was typed by keys | Only a splice tied the line end to its line | `Scene::group` |
| A stranded word left the report when its writer typed on | A hop wrote it again, since a revert did not end a burst of keys | `typed_cells` |
| `non-weeks` came back as `weeks` | A repair hid `non-` while a claim kept `weeks` away, and outlasted that claim | It needs the claim |
| `months` went with the revert of `un` | A repair took a word that its run had only added to for a replaced one | `Tiling::is_ousted` |

The checker's own record of `non-weeks` is gone. Three seeds of the port show the same with other words.

**Cost.** No format changes, and stored edits mean what they did. A passage with mended keys gets another ID, and the old one still names what it did. Speed was not measured,
but the bounds of `tests/work.rs` hold.

**Failed tries.** `are_one_value` was too loose for `hidden_ending` and `Site::cover`: it takes a word that was typed after backspaces for a spelling of the erased one. That parted `67.2%`,
and made the way of typing matter in 14 more stories of 3,600. `is_spelt_with` is the strict form. Going by the revert's time alone lost two typed words, until neighbours that had come or gone
with a later undo were allowed for.

**Open.** `retract-traffic/tests/open.rs` has a story for each cause that could be told apart. Most were not traced to a line.

- The commonest formed word comes from a person's change to their own word that races a revert of its passage. A claim at every such key would end it, and take those keys off the fast path.
- Two undos at once still write two spaces. The edit would have to begin with a soft space, which the search for a resend does not expect. Not tried.
- One outcome of `tests/restoring.rs` is wrong. `keep` brings back a move of the run's, and its text seems to land outside the spot, so the card leaves it out. No fix was tried.
- The judge may be wrong where a hyphen makes one value of the words around an original, which rule 4 allows. So may the port in seed 7299, where a deleted replacement's original returns. Both were left as they are.

**Story 100472** lost a letter once `Site::width_at` was fixed. A claim then covered the only blank between `remain` and a word that had raced it, and wrote no soft space there.
The repair of `remainherein` chose `remai`. `Claim::ends` now names such a blank, so it gets its space. The story is the last of `stories.txt`. Cost: a claim may read two more windows.

The repair chose `remai` because the key that mended the word lay beyond its strip. Reading that key too also gave `remain`, but left the words joined when the revert raced the claim.
No test showed a need for it beside the soft space, so it was left out.

**Restore parted a word** in seed 7449 of `tests/restoring.rs`. A window holds only the first of some idle soft spaces in a row, so a restore hid that one and the next showed.
`Survey::writing` now hides the whole row. Test: `restore_parts_no_word_in_which_a_letter_raced_a_deletion`. Cost: a few more covers in such a choice.

**Seeds 1007 and 100561** of the random histories were reported to fail. Both passed when they were next run, before any further fix, and are now in `ONCE_FAILED`. What mended them was not traced.

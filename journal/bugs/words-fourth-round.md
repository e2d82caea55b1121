# Wrong words after a revert: the fourth round

The author of these fixes shrank the 162 failures among 9,600 generated stories from seed 200,000, read the operations of each, and then did the same for
the harmful ones among 9,600 from seed 300,000. No cause had more than about ten stories. The shrunk stories are the last of `retract-traffic/tests/stories.txt`,
and each failed before these fixes. They were made in three batches, and not switched off one by one. [testing.md](../../docs/testing.md#generated-drafting) has the counts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A word typed beside a changed value was lost at an undo | The value stood in a reverted site, which was taken to have lost both sides | `Site::judge` |
| An undo lost a word, after someone overwrote restored words of their own | Those counted as dead, so a long passage was held as a short one | `Site::state` |
| Overwriting a word hid another that a race had joined to it, or the end of a word further on | Scraps were read by Lamport time, and without the run's own older words | `Spot::scraps` |
| `million` and `error,000` had no mark | A short reading began after the number, so the rest passed for a word that was typed | `Trial::is_cut_off` |
| A repair parted `-based`, and `based` had no mark | It took two keys with a soft space's slot between them for two words | `Tiling::finish` |
| A slip changed what a revert gave | It judged an overwrite again while a third run had deleted the new word | `Site::struck_word` |
| An original stayed away, though its sentence had words | Words that had gone before the original counted as its sides, and later words in the sentence did not count | `has_lost_its_sides`, `has_later_words` |
| An undo gave `783` for `7803` | A changed letter was kept away as if it were a word | `is_part_of_hidden_value` |
| Typing words back kept a third run's original away | The claim inherited every cover at the site | `keep_typed_away` |
| Words that were typed back showed twice once others were put among them | Only an unbroken row counted | `is_typed_back` |
| A sentence stayed away for a replacement of one word | Words that the run had written over made the replacement long | `is_short_now` |
| A separate cut stayed away with an original | Words that the run had cut again still led to their cut, and a move did not end a row of edits | `sort_cuts`, `edit_up_to` |
| A word that the run wrote after an overwrite stayed | The hold took the whole row | `Site::hold` |
| An original stayed away after a mend | Sites were looked for from before the mended letter only | `bearing::near` |
| `$867,450` typed by keys held nothing | Its second key stayed on the fast path | `Caret::watch` |
| Words touched after a racing revert | No soft space was written: beside a word that was deleted whole, a space that a claim keeps but an undo deletes, another run's soft space, or a marker at the text's end | `rules/spaces.rs` |
| The same after a sentence was backspaced | Pins had covered every soft space of a long gap for good | `steady::needless_covers` |
| `Target -uptime` | A soft space went before the hyphen of a hidden value | `space_between` |
| Keys hopped to the wrong side of their cut, and back | The run's own soft space passed for its next word | `Gap::new` |
| A new word went before the own word that it replaced, or after an old slip | The first key stayed on the fast path, and a slip counted however old | `Caret::hidden`, `Gap::place` |
| A report listed `conve` and `y` | A letter of the typist's own word was typed again beyond a cut | `value::own_mending` |
| A revert of a passage took a line that was typed by keys before it | The letters that a hop left behind tied the two. `is_claim` also missed every aside with a right origin. | `take_hopped_keys`, `History::is_claim` |
| A passage's original lacked words until a settlement was undone (seed 100561 of the random histories) | Text was left out as old if the first edit had seen it go, though another branch of the run had not | `Scene::is_old` |
| A drag took a stranded word along, and said `adjusted` | It lay inside a reverted replacement of the sentence's last character | `Hole::of` |
| An original stayed away after backspaces up to its replacement | The last erased letter bordered on what the window leaves out, so the claim on the joined word was never ended | `value::spots` |
| A moved sentence touched its neighbour after a racing deletion | No soft space was written beside imported blanks where it arrived | `guard_seam` |
| `patent risk -based` after an undo | New words went before a hidden ending, unless that began with a letter | `Gap::after_a_word` |
| A whole sentence stayed away for a word | It was looked for in the site's original, which lacks the run's own words and may have more | `cut_a_sentence` |
| A letter returned alone when a revert of its passage raced the deletion of its word | Nothing covered it. A splice now does, and backspaces still do not. | `Spot::erased_earlier` |
| `Fault able`, `referBurdened` after a racing undo | A pinned soft space counted as a blank, and a deleted word as part of a changed value | `Spot::scraps`, `are_one_value` |
| An edit took away a repair's space elsewhere, and its patches did not say so (seed 310 of the random histories, for a while) | Trying whether a claim could be released hid the space, which needed that claim. Spaces were held, so it did not come back. | `Checkout::can_do_without`. The test is in `tests/splices.rs`. |

**Cost.** No format and no replicated rule changed, so stored edits mean what they did. The first key of a word after a whole own word was erased leaves the fast path.
An erasure that reaches the start of a sentence reads up to 256 breaks of its gap. A moved sentence has up to two more soft spaces. A passage with hopped keys can get another ID, and the old one still names what it did.
Speed was not measured, but the bounds of `tests/work.rs` hold.

**Failed tries.** A soft space where a sentence had been parted two words that a racing deletion had joined on purpose, so that seam stays open.
 Putting a retyped last letter before the cut made the words after it go there too, so that keys and a splice differed (seed 36 of plain typing). The mend replaced that.

A repair can hide a word that returns after a gap of over 192 slots, because `Strip::read` joins it to old text beyond the part that is left out. Breaking the
reading there, if the gap's ends showed a blank, cured that. But it made a word known in one reading and cut off in another, and the repair then hid a typed word (seed 1660).
It was taken out. [A closer look](repair-hides-word-after-long-gap.md) mended it later.

**Left.** `retract-traffic/tests/open.rs` has the stories. The fixes hardly carry over to other seeds: most causes are met once in 10,000 stories.

- About two in five formed words come from a person's change to their own word that races a revert of its passage. They are marked `merged`. Not tried, since every correction of one's own typing would need a claim.
- A word with others' words between its halves would have to be written anew. Not tried.
- The judge may be wrong where an edit races the revert of a passage and holds the row that its author saw, where a hyphen makes one value of an original's sides,
  and where both sides of a cut are deleted and its run has also worked on one. It was left as it is.
- The extra `unread` spot of seed 1007 did not show again. `Scene::is_old` is the likely cause, since a settlement changes its answer, but that was not shown.

# Placing text, and checking each edit

## The problem

New text must go on one side or the other of the hidden text at its caret, and that decides how both read after a revert. The model and the engine each had a policy for it.
They gave different texts in 28 of 240 stories. The model's needed rows and edits, which the engine does not have at a key. The engine's read up to 512 slots a key, and recorded
typing ran at 224,000 to 364,000 keys a second, against 499,000 to 641,000 for the policy that it replaced.

## Options

| Option | Result |
| --- | --- |
| Port the model's policy, and keep its row and `home` in a cache that a resend rebuilds | Not built. The rebuilding is a second policy, and the rule's rows were being redesigned in the same hour. |
| Never write a letter again | Not built. Either `un` before `liable` encloses hidden text, which then cannot return, or `at most` lands after the original. |
| **One function of the gap's slots, which both call** | Chosen: `retract_prose::placing`. The model's `place.rs` went from 279 lines to about 130. Only the judge checks the function, since there is no second copy to compare it with. |

The row is read from slots: the run's newest letters, as far as they stand before the caret or it has erased them. So there is no state, and a resend finds the same row.

## What the judge said

On the model, with 1,200 stories of all ingredients, the model's own policy had 31 faults and the first shared one 62. The rule changed right after that, so later counts do not compare.

| Fault | Cause | Cure |
| --- | --- | --- |
| Most of the 31 new ones: a word formed or misplaced when a review lands in mid-word | Without `home`, a letter's place was worked out anew, across text that had shown when it was typed | The letter's stored lean says whether it passed hidden text. Only such a letter goes back. 23 of 28 failing seeds then passed. |
| Misplaced words and missed mends, the commonest kind after that | "What the run has cut here since it last typed elsewhere" also takes in old cuts | Only the latest cut counts, with the keys that erased their way to it. Together with one slip in the model's reader, that cured 11 of 20 seeds. |
| The same, where someone had since cut around the old cut | | Such a cut is over. My first test for it had no times, and broke a specified case: two cuts by one run also stand on both sides of its own later word. |
| An original stays away inside `dly owner software` | Words after the replaced end of a word went before that end | They go after it |

Then 2,000 stories without ingredients had 19 faults, and no misplaced word. Reviews in mid-word still misplaced 0.3% of live stories, and [model-of-reverts.md](model-of-reverts.md) goes on from there.

**Left as it is:** joining the last word of a long replacement to the next (`except[ |-]sever`) encloses the original, which stays away and is reported. That was 4 of those 2,000 stories.
Writing the neighbour again would change its author and strand racing corrections. Moving the hidden text would write markers whenever someone backspaces over a space.

## Speed

The machine had a load of 20 to 90 on 32 cores, and one binary varied twofold. So each row gives remote changes from the same run, which no step here touches, as a yardstick.

| Step | Thousands of keys a second | Remote changes | Ratio |
| --- | --- | --- | --- |
| Before | 224 to 364 | 698 to 1,131 | 0.32 |
| The shared function, and a shortcut after a typed space | 626, 637 | 1,502, 1,585 | 0.41 |
| The row is read by fragments, and a gap of erased text is not read | 766, 817 | 1,849, 1,843 | 0.43 |
| Roles by stretches; no climbing in mid-sentence | 565, 637 | 955, 961 | 0.63, at the highest load |
| Every key that goes on in its row leans alike, so the first after a slip needs no reading | 989, 1,163 | 2,715, 2,495 | 0.41 |

So only the first step's gain is clear from these times. In the last run 10,000 overwrites took 42 ms, and the 40,000-edit run with its revert 151 ms.
Storing splices alone was measured at 2.3 million keys a second, and finding the place is still about half of a key's time. In tests, each shortcut's answer is compared with the full function's.

## Leans

To tie racing text as the model does, I let text stay the child of whatever it was typed beside, and climb only past markers. Words at the start of a line then went with the wrong line in races of three,
at seed 14 of the seeded moves. So text climbs wherever a move could start, and there the engine may tie otherwise than the model.

## Exact edits

A key that frees a reverted word lets that word go. The old policy wrote a second change for it. Now the key's own change says `adjusted`. If the request has more steps, their offsets are
into a text that no longer is. Typing the word back would make it the typist's, and refusing would lose keys, so the steps are carried over (`editing/drift.rs`).

Moves needed three repairs under the new rule. A derived space is no slot. A paste's trial must suppose its cut *restated*, not withdrawn, or else a colleague's hold keeps the text away and the paste
becomes a copy. And putting spaces right after an adjusted paste wrote a key that held what it touched.

## What moves cost under the new rule

A move reads the regions at its seams, and a region replays whole runs. So a run of many moves near each other pays for all the earlier ones each time.

| Step | Gain |
| --- | --- |
| A step's operations, or a move's markers, are read once and not after each (`Draft::together`) | Not measured alone |
| No trial of a paste whose cut nobody has met | Two reads of four |
| Two letters of an unchanged given word need no look at atoms. A restated cut's mark had sent every pair of moved letters there. | Those functions were a fifth of the profile, and left it |
| The words of restated cuts are not read if they come last | None on 120 random block moves, since one paste that stays a paste ends that |
| Nor if no key that matters saw them stand | The rule fell from over half of that profile to under a tenth. The standings of each sight are now most of it. |
| A run's withdrawals are asked for by one search | They were half of the time of the 200th Ctrl-Z in one word, which took 63 ms |

## What is left

- **Reads are dear where edits pile up.** `tests::crowd` and `pastes::the_markers_of_blocks…` take minutes. `Gathered::new` works out every event's standing for every set of switches, which is quadratic, and each marker is an event.
  One key for a whole move, and standings as differences, would end most of that.
- For the same reason `writes::moves_that_would_hold_up…` of the peer's API tests timed out when last run. One request of 54 cuts and pastes held the event loop for 73 s (`engine_cuts_and_pastes_hang_peers`),
  before the last step above. Such a request is now drafted on a copy, and neither was run again.
- Of 17 long scripts of `tests/bugs` that bear on the engine, five more failed, on a debug build at a load of 150 on 32 cores: `check_mended_copy_scans_history` (`places` took 37 s of processor time), `known_report_stalls_peer`,
  and by losing a request `engine_choices_stall_replicas`, `review_choices_on_the_loop` and `service_undo_of_many_runs_is_quadratic`. The other long scripts were not run.
- Three stories of `retract-traffic/tests/stories.txt` pass on the model and not on the engine, and are not traced. `[Impose partner.|Voluntary authority.]` leaves a `.` in one way of typing. `[|Power.\n]Public` is one passage with the next edit.
  In `321 loss`, a paste beside a derived space and the deletion of its original are not found to be a move.
- `words::both_make…` differs at seeds 608 and 771, which it does not play by default. The first has a `keep` after a Ctrl-Z of half a row.
- The engine and the model find moves and place markers each for itself. They also differ in two stated ways (`tests/words/play.rs`): the climbing above, and only the engine puts spaces right.
- Servers still write in the background for two races: a deletion of a word that hops, and a revert of a cut that a paste has overruled (`editing/moves/races.rs`). The rule could derive both.
- An edit beside a million deleted characters takes about 40 µs, in `gaps::root_of` and in reading the gap.

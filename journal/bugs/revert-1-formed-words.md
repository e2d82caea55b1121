# revert-1: a revert, undo or Ctrl-Z shows a word that nobody wrote

Open in part: see the last section, [the third round](words-third-round.md), which fixed its item 5, and `retract-traffic/tests/open.rs`. Also check-3, user-8, engine-14 and known-3.

**How it showed.** `30`, `60`, `65`, without the first edit, gave `3 5`. `30+15` corrected to `60+10` left `6010`. Text of ab9a881 gave
`$250,000,000`. 332 of 28,560 stories ended at such a word.

**Cause.** Each edit guards its words against one future, the revert of one whole other run. Nothing looked at any other state.

## The choice

| | A replicated word rule on stored records | Each change repairs its own result |
| --- | --- | --- |
| Text of earlier releases | Has no records, so it needs the other way as well | Served, since the words are read from the history |
| A revert that races an edit or another revert | Served | Not served |
| Past versions | Need a gate, so that they read the same | Cannot change |
| Risk | Every keystroke, snapshot, lens and patch must know the rule. A space that no edit wrote needs a slot. A mistake is frozen. | Plain operations. A mistake is policy, and goes with an undo. |

Repairs came first: old text needs them anyway, and they are right by themselves. No replicated rule was added.
The head of `review/repairs/mod.rs` says how they work. They replace `rules/seams.rs`, whose guess at which characters had
met was engine-14. The idea of tiling with living spellings is the prototype's. The spellings come from a lens before and after each change, not from records.
A revert of format 1 also writes the holds that its edits lack, by the same code as an edit does (`rules/earlier.rs`).

**Tests.** `src/tests/repairs.rs`, the last two of `retract-traffic/tests/stories.txt`, and the scripts of the four bugs.

**Cost.** A reviewer's run may now hold `Needs`, which 099a588 refuses. Each revert and undo is supposed once before it is written, also that of a whole
run which nobody came near. A seam that others came near costs up to three readings of a few words, and a formed word up to 400.

## Tried, and left out

- **More soft spaces at edits.** A word that is typed anew after backspacing over the run's own word counted as a `Rewrite`, and erasing the run's own blank
  beside text that it had deleted left the fast path. That cured about half of the words formed at a heal (`appealsettle`, `Moralrender`). But the extra slots move
  the bounds of windows and walks, so the way of typing mattered more often: 5 new seeds among the test's 300. Make those bounds ignore soft spaces first.
- **Writing a split word anew** (`Su or its agent pplier`). A preview reads existing slots only, so it then differed from the result.

## The second round

The stories of seeds 0 to 11,999 were shrunk and grouped by cause. Each fixed cause has a story in `retract-traffic/tests/stories.txt`.

| Cause | Fix |
| --- | --- |
| A run of over 1,500 operations was not judged | `repairs/quiet.rs` finds the places that others came near without supposing the revert. That takes 4 steps for each edit, where judging every seam took 60. |
| A key races the revert of its own run's passage, or an edit the revert of a move (`appealsettle`) | The revert writes soft spaces that do not show yet (`repairs/guards.rs`) |
| The settlement `keep` joined two words, in about one story in 70 | It writes a soft space between two whole words, and its outcome shows that |
| An edit wrote no soft space: for text in the part of a long gap that its window leaves out, beside its own text that an undo would hide, beside text that it holds only while a third run stands, or after it had released a cover that another run inherits | `rules/spaces.rs`, `covers_for_sure` |
| Typing after a stranded word pinned the space beside it, so an undo left two | One soft space may take the place of another |
| A repair parted a word at a marker that a hop had left in it (`fau lt`), and a move took along only the first key of a hidden replacement (`U tility`) | `Strip::read`, `with_replacement` |

**Tried, and left out.**

- Guards at every contested place of every revert. They part a word that a race had formed when an undo comes back to that state, so 13 undos in 2,400 stories were not exact.
- Covering the new soft space in place of keeping the old: each key then wrote another. Writing no new one: words touched after a racing undo.
- Letting a space swap across text that the run has just erased. Its replacement then landed inside the erased word.
- A guard at every outermost hidden blank. It showed inside a word that a racing edit hyphenated there (`Accept -benefit`). Swapping spaces after a pasted sentence kept its paste from being a move.
  Both were found among the seeds that had been set aside, from 7,000,000 to 7,004,799, so those are no longer unseen.
- Parting all that `keep` makes neighbours. It split `Deete`, and made `s Surety` of a race's `sSurety`.

**Cost.** A revert of part of an open run, or of a move, writes up to four soft spaces at each seam, and its preview is made on a copy. The format is the same.

**Lost words and inexact undos.** A repair caused one of the 14 lost words (seed 698). It read only the latest 192 changes and those that wrote what shows, so it missed the deletion that had made
`entie`, and hid that word. Deletions against what shows are now read too. In the other 13 no repair marks a letter: an edit's claim holds text that stood taken back, or edits raced within the word.
Of the 4 inexact undos, two were the pinned space, one a claim released in a race (9892), and one is the last item below.

## What is left

1. **A person mends their own word** while someone else replaces it or takes its passage back (`Registe[r|r]`: seeds 1146, 5847, 8458, 9491). `Spot::mending` runs only where another run has a
   part in the word, and the key is on the fast path. The same goes for a suffix on one's own word (3936, 11753).
2. **A Ctrl-Z or an undo races a deletion** of the word whose letters it brings back (2355, 11606, 11723), or two reverts race (`--with reviewers`). A repair after the merge would serve these
   and the first. Servers would have to write it, as `retries/` does for copies, and the judge would have to call that.
3. **Others' words stand between the halves of a word** (9651, 10809). It would have to be written anew.
4. A state that was first reached by a heal, with a formed word, is repaired when the undo of another revert than the one that left it reaches it again. The judge calls that not exact (10085).
5. **A stranded word leaves the report when its writer types on.** The first key hops the word to the front of the gap, so it is written anew with the revert in view, and has lost text on one side only.
   `Survey::stranded` would have to judge it where its earlier form stood. That was not tried.

The mark that one long run lacked has [its own file](merged-mark-missing-in-a-long-history.md), and so have [undos that their repairs made inexact](undo-repairs-what-its-revert-found.md).

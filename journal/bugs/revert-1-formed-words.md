# revert-1: a revert, undo or Ctrl-Z shows a word that nobody wrote

Open in part. It is cured where the reviewer holds the edits, and not where they race. Also check-3, user-8, engine-14 and known-3.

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
[docs/engine.md](../../docs/engine.md#no-word-that-nobody-wrote) says how they work. They replace `rules/seams.rs`, whose guess at which characters had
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

## What is left, and the next stage

1. **Races.** An edit races the revert of its own run's passage, a Ctrl-Z, or an undo (seeds 121, 4660, 5062, 6791, 2355). The judge's `race-matters` are the same
   thing: without the race the word is repaired. Have one peer write the repair after a merge, as `retries/` writes again for copies. `View::repairs` takes any patches.
   The judge only calls `receive`, so it would have to call that too. Only a replicated rule can satisfy it unchanged.
2. **A person mends their own word** (`Registe[r|r]`, seeds 1146, 8458). `Spot::mending` runs only where another run has a part in the word.
3. **Choices and settlements** write no repair. A revert drops those that lie in a passage with a choice. `keep` can still leave a scrap (`--with settling`).
4. **A move's marker inside a hidden word** tears it when it returns (seeds 10719, 12328).
5. **A long run** that is taken back whole and alone is not judged (`is_left_to_its_guards`), so user-8 is still possible in one. Judging it took 403,168 steps in
   `a_revert_does_no_work_in_proportion_to_history`, whose bound is 300,000. Find the places that others came near without supposing the revert, and drop that exception.
6. A state that was first reached by a heal, with a formed word, is repaired when a later undo reaches it again. The judge calls that not exact.

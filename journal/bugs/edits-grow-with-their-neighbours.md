# Edits got slower with what lay near them

- **Found by** the benchmarks in `compare/`: a 40,000-edit run took 22 to 38 s. Running the others again showed that 10,000 keys beside a long deletion had gone from 2 s to 79 s.

All figures are single runs on a busy machine.

| Cause | Fix | Before, after |
| --- | --- | --- |
| For each hidden slot, the rule for double spaces searched all effects of its deletion for a condition. A deletion has one for each piece. | A stored operation says whether it has any condition | 79 s, 10 s |
| `starts_line` passed every stretch in the 20,000 characters before an edit | It jumps to the start of a stroke, since nobody can have written inside that earlier | 38 s, 9 s |
| `touches` read all deletions of a slot again for each run among them | One pass | The 700th racing overwrite: 8 ms, 1 ms |

- **Tests:** three in `retract-text/src/tests/work.rs`, which count steps. The generated drafting lists the same seeds before and after.
- **Cost:** nothing.

## What does not grow

Eighteen shapes of history were timed by the edit, at 50, 200, 800, 3,200 and more edits. An edit, a revert and its report in a new line cost the same after 5,000 of those in other lines.
Overwrites, slips and retyping at one spot level off at 1 to 2.5 ms a key, where the rules' bounds take hold.

In a profile of the first 25 s of typing the long recording, nothing stood out: claims on replacements took a third and the rule for double spaces a fifth, and both are bounded. So its slowing by 1.7 looks like more rules for each key, and not like growth.

## What still grows

Each is history of the edited words themselves, or a cost that docs/limits.md states.

| With each | An edit takes |
| --- | --- |
| Reverted run that had overwritten the same word. Each may be undone, so each needs its claim. | 60 µs more |
| Concurrent edit at the same offset | 0.2 to 0.7 µs more |
| Earlier move, if the edit is a move | 2 µs more |

**Tried in vain.** Passing fragments in place of stretches in `starts_line` gave 23 s. Remembering the last slot's answer in the rule for double spaces gained nothing, since erased keys each have their own writer.

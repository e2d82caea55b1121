# A second reading of the tests that changed from 8d93b2f6 to 603d3d4c

Read up to 603d3d4c, which was still main at 20:22 UTC. Nothing was built or run, so "passes" and "is caught" are read from the code. Of new test files I read few.

## Easier or doubtful, worst first

| | File, commit | What it no longer catches | What puts it back |
| --- | --- | --- | --- |
| A | `tests/bugs/word_some_rewrite_gives_other_signs.py`, 84f9c45f. **Easier.** (It was new in 8da53614, so the whole diff hides this.) | Each of its 40 rewrites had to be taken. Now any 4 may get 409 "no redline shows", whichever they are and whether or not their phrases differ only in signs. The product changed in that commit, and refuses 20 of 300. The row in known-issues says "Bounded", but no test is marked as expected to fail. | Name the refused seeds exactly (`refused != [...]`), and add a script with `# open` that demands none. |
| B | `retract-sim/src/stories/overload.rs`, 5eddaf38. **A green test became `should_panic`.** | It panics at `waiting_for_loop`, so its later checks are dead: each stream saved something, and all replicas have exactly the saved edits. The fix was undone openly, with a row and a journal entry. `cluster_full_peer_ends_an_agents_socket.py` guards the other side. | Store `waiting_for_loop`, let the streams finish, check the texts, and assert the open part last. |
| C | `retract-traffic/src/paragraphs/record.rs`, `story.rs`, 39d7c117. **A right correction, but wider than needed.** | The allowance is a count (`<=`) for the whole text, for as long as the emptying run stands. It stays when the line is not blank any more, because a revert has brought back its other sentence or its section is gone. A stray blank line anywhere then passes. So does a missing blank line. `line.contains('\n')` (too few or too many line ends) is under it too, but only Word stories can get an emptier, and their gap is one `\n`. | Record `(run, paragraph)`. Count it only while the run stands and no sentence of that paragraph shows, and demand the blank between its neighbours. Keep `contains('\n')` outside the allowance. Add one test of `Record::judge` with a stray blank; `planted.rs` has none for this judge. |
| D | `retract-sim/src/stories/names.rs`, ac889daa. **An open test went, and part of its bug stays.** | `tries_on_two_peers_at_once_make_one_change` demanded one change. Its heir allows two stored changes, and demands one name and one entry, which is what users see. But it tries one timing (0 and 10 ms). The journal still says that first receipts can differ with no fault ("It was not built"). That has no test and no row now, and guarantees.md admits it only for "both sides of a cut". | An open story in which the first try is saved before the second's peer has it, with a row. Or say "on two peers at once or on both sides of a cut" in guarantees.md:86. |
| E | `tests/bugs/word_deleted_clause_has_no_number.py`, bf1ac033. **The mark went and the file changed.** | The case that showed the bug (an only sub-clause, `1.1`) was replaced by the last of two (`1.2`). The new assertions are stricter, and by `find_in` the old case should pass, but nothing plays it (step 3). | Add the old file and `1.1` as a third case. |
| F | `retract-sim/src/stories/holders.rs`, ac889daa. K24's open test was replaced. | The replacement is sound: the old one demanded a rule, in a history with no false claim. But `a_new_home_saves_nothing_…` drops the result of `edit`, so it never asserts its title, and rests on the world's judge. The journal leaves K24 open for a home on 0.5.0, which has no row. | `assert_eq!(edit(…).await, 0)`. A row for the upgrade. |
| G | `retract-prose/tests/renumbering.rs`, 4fdd6b1b (on a test of 36eb8ca7) | `Clause 1 (a) and (b)` and `Clause 1, paragraph (b)` had to follow. Now they must stay and be listed. It is as exact, but asks less, since following changed wrong citations. Only the number of warnings is checked. | Assert the warnings' words. Add these forms to contracts.md:109. |

On C: the old judge ended every such story with `Blank` at the emptying edit itself, unless a join had switched the check off. So no story that passed before is judged more leniently, and these
now go on to their reverts. The generator is unchanged. I accept it under step 5, and would still narrow it. The Word seeds 82 and 91 left the open list in the same commit as the engine's fix, so reading cannot tell which of the two cleared them.

## Looked at, and as strict or stricter

- **Planted bugs** (ac889daa). All 35 remain. Each pattern fits its file, and each story exists. Four no longer switch off the guard for strangers, which is stricter. Their new stories were not run by me: **run `planted/run.sh`** on the last commit.
- **`calls.rs::is_step`** (ac889daa). The Ctrl-Z of a restore is now exempt from "one key, one change". That is the product's rule for steps, and in return `cut_off` fails it. Ordinary edits are never change 0, so their Ctrl-Z is still audited.
- **`matter/guarding.rs`** (9f6fcdba) lost an excuse.
- **`stories/keys.rs`, `end_to_end/retries.rs`** demand fewer entries in history, exactly. They no longer prove that a stranded copy was made; `names.rs` does.
- **Marks that went with changed assertions:** `revert_calls_untouched_…`, `word_rewrite_deletes_a_note_…` and `word_rewrite_with_fewer_clauses_…` keep their first case and add more.
  `sweep_spares_unaccepted_…` keeps its first story and adds six. It now always sweeps with `previewed`; the first version swept without, which one more case would restore.
- The ten other scripts lost only their mark. `struck.rs` lost only its mark, and one story moved unchanged from `open.rs` to `stranded.rs`.
- `cells.test.ts`, `clause_passages/tests.rs`, `memory.rs` and `promises/clients.py` are stricter. 603d3d4c only renames a fixture's image.
- The counts in testing.md are from other seeds than before (93,000,000, now 61,000,000), so 241 → 200 is no like-for-like gain. Lost words went from 3 to 5, and two typists' text from 5 to 12.

## What was done about it

A now names its refused seed, but has no open script. B, E and F are put back as proposed. For D, the guarantees now name the case, and it has no test. C and G stay as they are, but for the forms in contracts.md.
The planted bugs were run, and all were caught.

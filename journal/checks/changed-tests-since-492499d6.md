# A second reading of the tests that changed from 492499d6 to 13a70961

Read up to 13a70961. Nothing was built or run, so "passes" and "is caught" are read from the code. Of new test files I read few.

## Easier or doubtful, worst first

| | File, commit | What it no longer catches | What puts it back |
| --- | --- | --- | --- |
| A | `retract-text/src/tests/claims.rs`, 6129162b. **Easier without cause.** | The expected text was set to the engine's. `original` now spares ` 1.` and ` 600` of a correction, which it deleted before, and nobody traced why. They are no whole sentence or line. (`5% non- $2` is a standing run's, and right.) The `should_panic` test below it lacks those words too, so it may go on panicking after a fix. Nobody checked that the test still fails for its first bug. | Expect the text without the scraps, and mark the test open or mend `original`. Update the other text. |
| B | `retract-traffic/src/judge/holds.rs`, ac11c936, and `player/live.rs`, 1341c422 and 86922a50. **The older kinds got easier, with cause.** | `carries_a_letter` lets a reverted word stay (`sample-based`). `writers_between` lets a compound stay away, and `is_half` asks no entry for its halves. Rules 3 and 4 of reverts list neither case, but hiding the letters or forming a word would break rule 1 or 5. Two of the 26 stories need these excuses, and no test shows where they end. Two typists' texts are now checked only to the last word on the way, and whole at the end. | Add both cases to docs/reverts.md, and a test that refuses a near miss of each. Give the count by the old judge too: "may not rise" is otherwise not measured. |
| C | `retract-traffic/tests/paragraphs.rs` and its judge, a9396a5d | Any `beside` mark excuses a misplaced paragraph. The list allows that "where the place is a guess", but the judge does not ask whether it was one, and counts none. An engine that marked every paragraph would pass. Reading cannot tell whether Word seeds 393 and 399 were mended or marked. In return `rests_on` went, which is stricter. | Count the excused paragraphs, and bound them. |
| D | `retract-service/src/clause_passages/tests.rs`, 48767ea3 | It allows no wrong answer now. But the 1% bound on needless refusals leaves out 110 of 624 clauses, in runs that rewrite two lines. The list asks for doubt there. It is ordinary use, though, and has no bound. It has a row in the known issues. | Bound those refusals by themselves. |
| E | `retract-traffic/tests/drafting.rs`, 412dbd84 | Open seed 27 went from `Intrudes` to the graver `OriginalMissing`, and seed 2 left the list with no fix. Rules 6 renamed the runs, so ties probably fall otherwise. The seeds that once lost a word may no longer play the same stories. | Keep such stories as text. |
| F | docs/word.md, 52b663f2. **A weaker promise.** | An export may now hold words that are in neither version, if they are open changes in a party's file. The entry on authors who only deleted needs that. With `to` a test keeps them from another party. Without `to` the promise allows any party's. | Warn of them in an export without `to`. |

412dbd84 also judged each story of `stories.txt` only under the first of six namings that ends in its text. bdc6734e put that back: racing stories are judged under all six.

## Do the new kinds check the four rules?

| Rule | Verdict |
| --- | --- |
| 1, `letter-hidden` | **In part.** It follows no signs (`%`, `$`, `-`, `.`), and no spelling that was written twice or letter that was typed again (1341c422, 7e1c2134). So it misses the rule's own case of repeating what one had just deleted. It accepts every excuse of the older judge for a word with no place. Report `typed-word-lost` beside it. |
| 1, `silent` | **In part.** A piece that stays away is told if its letters are in any hidden entry, wherever that is. It is dropped, for rule 4 too, if they are in any formed word. An `s` or a digit nearly always is. A word in the wrong place is no departure. |
| 1, `unmarked` | Yes. It is also the only one of the three that reads two racing reverts of different runs. A story that ends as `garbled` gets no other audit of its last step. |
| 2 | Yes, by whole texts. Reverts in the middle of a word, and the second and third ways of typing, are not probed on copies. |
| 3 | Yes. A withheld settlement passes, as the list allows, but nothing bounds how many are withheld. Seed 93,000,039 still breaks the rule, by its author's notes, and has no test. |
| 4 | Yes, but with a wide passage: a run's changes that share a neighbouring word count as one. The excuse for pastes is section 3's. |

Each kind has a planted fault. The first measure (141 and 28) is by a stricter judge than the last. docs/testing.md says that the rules "have no exceptions", and should name these gaps.

## Looked at, and as strict or stricter

- The 26 stories have their steps unchanged, and all are in `passing/`. The tests that left `open.rs` are passing stories, but for the hyphen's, where the list calls the judge wrong. `joins_sides` has three refusing tests.
- The new text of "Country verify 791" follows rule 4: its replacement is overwritten.
- The generator draws the same stories. They now go on after a fault, and a faulty choice no longer hides the next.
- The simulator's judge of acceptances (1e398b2e) was wrong by docs/reviewing.md as released. Its excuse covers only the withdrawn word.
- `reviewing-1` and `reviewing-2` demanded what entry 3.2 ends. `versions.test.ts` keeps the 409 and the undo. The failover tests and K50 only moved.
- `random.rs`, `lines.rs`, `effects.rs`, `stored.rs`, `numbers.rs` and two Word scripts are stricter. Other scripts lost only their mark. `levels.rs` is as exact.
- `others_unknown` in guarantees.md is what the list asks. An offline laptop's revert by clause promises less, since it could be applied in part.
- The tests of the model and of the engine that was off went with them. `retract-check`, `compare/`, `tests/drafting`, `tests/semantics` and the benchmark's load are unchanged.
- `--short-end` is a new load, with 18 open seeds of 600.

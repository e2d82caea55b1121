# A second reading of the tests that changed from f89a2b2c to 82a2b1f7

A model that wrote none of the code read them. Nothing was built, so "passes" is read from the code. Only three stories were played, on f89a2b2c's engine. Few new tests were read.

## Easier or doubtful, worst first

| | File, commit | What is not caught | What puts it back |
| --- | --- | --- | --- |
| 1 | docs/testing.md, and `retract-traffic`. **A regression has no test.** | The table of faults still has f89a2b2c's counts, under a description of the new judge. Neither judge has counted the new engine on those 6,000 stories, so "no kind rises" is not measured. By the authors' reports, dense seed 71002723 now forms `739encumber` on a plain revert. f89a2b2c gives `739 336 encumber`. Seeds 71000201, 71000745 and plain 71000180 have new lesser faults. None of these faults has a test. | Count with both judges, and date the table until then. Fix 71002723, and keep its story. |
| 2 | `end_to_end/released.rs`, 1a934bcb. **Easier, and a promise is now false.** | An edit that ab9a881 stored is no longer sent again in the tests, since it now gets `run_closed`. The test that this code means no replica has the edit moved to 492499d6. But docs/live.md still promises that, and it and the changelog say to open another run. That doubles the words. Only [the journal](../one-release-in-ci.md) says to read first. The data opens whole. | Recognise the edit again, or put that step in the changelog. |
| 3 | docs/word.md, as rewritten. **F is not mended.** | An export without `to` can still hold any party's open changes, with no warning. The page now says only "that party's own", which hides the case. It also rules out only "reverted or deleted text", where it ruled out all text that is in neither version. | Warn, and say so. |
| 4 | `judge/holds.rs`, 2f583307 and a90e39d1; `judge/letters.rs`, 631df04a. **Easier, with cause.** | Two excuses are wider, which ends four failing seeds with no fix. Rule 4 of reverts supports both. The hyphen's has near misses. That for an overwritten neighbour has none, although it excuses a typed word that stays away. 631df04a widens where an entry may lie, with no test or reason in the journal. It is still stricter than at f89a2b2c. | A near miss for each. |
| 5 | `retract-bench/src/load/reviewer.rs`, 34002063. **Less is timed.** | "revert, saved and shown" no longer includes the report, under the same label. docs/speed.md's figures include it. The bench prints both waits, so nothing is hidden. | Compare old figures only with `--one-call`, or with "revert, with its report too". |
| 6 | `retract-sim/tests/seeds.rs`, 8125b7c7. **Easier, with cause.** | The quick seeds had to destroy a drained machine amid other faults, which one did by luck. Runs with no other fault now meet that demand. | Play replacements with some faults too. |
| 7 | `ballots.rs` and two deleted scripts, 1a934bcb | A stored vote by pairs of e710879b no longer counts as chosen, and its test went. An agent's unsaved create of ff5ea87e still gives two documents, with no test and no mention in the guarantees. The changelog's step to wait until all is saved avoids both. A rebuild with a server of the last release is not tested. | Port the rebuild to 492499d6. |

## Findings A to F of [the last reading](changed-tests-since-492499d6.md)

| | Verdict |
| --- | --- |
| A | Mended in the engine, and both expected texts are right. The case with a line end stays open. |
| B | Mended, with sentences in the rules and near misses. The count by the old judge is still missing (1). |
| C | Mended. A mark excuses only a guess, the tests name each one, and a needless mark is a flaw. |
| D | Bounded by itself, at a seventh of the clauses that stayed in place. The refusals remain. |
| E | Mended for seeds 2 and 27. The first is an open story. The second passes, and its story fails on f89a2b2c, though in the race's other order. Four older seeds are still not kept as text. |
| F | Not mended (3). |

## docs/guarantees.md

The five promises and the meanings of replies are as strong as before. Two known issues became exceptions, as planned: a new client process can double an edit that went `alone`, and a receipt's ID can give way to another.
So the page promises less there, and the product does the same as before. The first still has its test, marked as open. The exception for two different creates came from api.md.
The promise that ten minutes of one document heal in 5 s is gone, and promise 2 covers only a million of those 1.2 million changes. Other dropped sentences are on other pages, or were limits.

## As strict or stricter

- Of 14 deleted scripts, 11 are in `released/cases.rs` with their assertions, and one is a passing test in `lines.rs`. Two are in 7. The rollback and the upgrade after faults now start from 492499d6 alone.
- Rule 1's judge follows signs and twins. The paragraphs' 18 open seeds, two tests of `open.rs` and three open stories pass by fixes of the engine.
- `Etage` became `Ebene` since the first now goes out as typed, which is tested. Two encodings of a name share access since they are one author, and a look-alike is refused. The sweep's page spares by default, and both states are tested.
- The tests under faults keep their limits, on servers of one to three cores. The tunnel's unit test lost the product's front server, and `forwarding.rs` covers that.
- `.ci/run` runs the same parts, but has not yet run to its end. `retract-check` changed only in comments.

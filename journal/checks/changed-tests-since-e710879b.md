# A check of the changes to existing tests

This covers `e710879b` to `ee9fc3bf`. It was made by reading, by a checker who wrote none of the changes. Nothing was built or run.
Tests that were only added are not judged. `retract-check` is unchanged.

## Weaker or doubtful

| File | What changed | Verdict | What to put back |
| --- | --- | --- | --- |
| `retract-traffic/tests/drafting.rs` | Open seeds fell from 40 to 6. But seed 2 was added, though the file says that none may be added for a change to the engine. Seed 27 went from a blemish (`RivalsJoined`) to a grave fault (`MergedUnmarked`), and 23 from `Garbled` to `WordFormed`. The reason given is that new run names order races otherwise. | **Weaker** | Fix 2 and 27, or show that the old engine fails them alike in that order. Keep their shrunk stories in `open.rs`. |
| `retract-text/src/tests/claims.rs` | `an_insertion_hides_nothing…` has another input, and both expected texts end in the scrap ` \nshfeeal`, whose cause was not traced. Nothing shows that the old text was wrong, or that the test still reaches its bug. | **Weaker** | The old input as a second case, and the old text, as an expected failure if need be. See that it fails without its fix. |
| `retract-peer/tests/api/live.rs` | "The first change has no version" became "some change has none". `docs/live.md` allows a row of one, so the old line was wrong. But a version on six of seven changes now passes, and seven rows of one would still fail. | **Doubtful** | Assert by frame that only a row's last change has a version. |
| `retract-text/src/tests/formed.rs` | The redo test settles any number of marks, where one settlement had to clear all. The racer test's set-up changes `agre` in place of `agreed`, so the old history is untested. The longer slice is sound. | **Doubtful** | Assert the two marks and their kinds. Keep the old set-up with its new outcome. |
| `retract-traffic/tests/stories.txt` | "Expense cease file 80…" ends with the agent's replacement taken back, and the two sentences that it deleted no longer return. The lawyer deleted only the line `Comply.`, and never those. The brief allows this only as a kept place. | **Doubtful** | Assert that the report lists them and that `original` returns them, or else the old text. |
| `retract-sim/src/carriers.rs`, `stories/keys.rs`, `end_to_end/retries.rs` | A keyed revert, restore, undo or settlement may have several changes. That follows `docs/api.md`, and one effect and one receipt are checked. But T5 and T6 of `PROMISES.md`, `CHANGELOG.md:22` and the exceptions in `docs/guarantees.md:88` still state the old rule. Copies are unbounded, the new audit skips redone steps, and nothing demands that it judged any. | **Doubtful** | Record the weaker promise in those places. Bound the copies, and demand that "copies of steps judged" is above 0. |
| `docs/limits.md` | New refusals: 1,280 MiB of work, a reply of 255 MiB, a thread of 16 MiB. A returned file of 3 to about 8 million characters, which an idle peer took, gets 413, though up to 10 million can be exported. The journal records this cost. | **Weaker**, knowingly | Nothing, if the cost is accepted |

## Sound

| File | What changed | Verdict |
| --- | --- | --- |
| `stories.txt`, the other texts | Open marks and doubled spaces went, fragments of deleted lines stay away, lines stay apart, and two racing phrases swapped. | Sound |
| `retract-traffic/tests/open.rs`, `planted.rs` | Three and seven fixed stories moved to `stories.txt`, with exact texts. One open story fails with another kind. | Sound |
| `retract-traffic/src/product.rs` | The driver makes a peer's follow-up change, and calls the edit `adjusted` if that changes text. It first demands that the edit itself was exact. | Sound |
| `retract-text/src/tests/oracle.rs` | Levels and rivals of a cancelled step do not count. It follows the new rule, so it is no evidence for that rule. | Sound |
| `retract-sim`: `remarking.rs`, `planted/bugs.txt`, timing in `keys.rs` | Passages already taken back need not be accepted, two plants fit the new code, and a revert takes two messages in every case. | Sound |
| `retract-bench/src/record/review.rs` | Each open run also gets a hasty revert. If that succeeds, the story's own revert is no longer the first. | Sound |
| `api/word/editing.rs`, `replies.rs`, `retract-word` tests, `check_word.py` | A restore returns a deleted object, exports are confirmed, another document's file is refused, the title is private, and size 22 is listed. | Sound, mostly stricter |
| `_peers.py`, `test_mcp.py`, `doubt.test.ts` | A cut-off revert gets 202, without `alone`. | Sound, given the new rule for keys |
| `cases.toml`, `settling.test.ts` | `4545` became `45 45`, still marked. | Sound |
| `choices`, `review`, `settling`, `pages`, `reading`, `clicks` and `operator` tests of the editor | New wording, focus and link addresses, and two waits for the set-up | Sound |
| `tests/bugs`, `tests/promises`, `tests/limits`, `tests/released`, `.ci/run` | Seven open marks went. There are more faults, promises and releases. A seed of `tests/promises` now gives other faults, and F3 leaves out kills after the load's end. "Stands" became one general rule. | Sound |
| `docs/guarantees.md` | Repeated edits are marked, and "two holders" became "two machines". | Sound, stricter |
| `client.test.ts`, `script.ts`, tests of `retract-service` and `retract-sync` | `--prefer-offline`, and new arguments | Sound |
| `web/tests/word.test.ts` | The part that expected a cut to be lost is gone. `objects.test.ts` covers that move, and refusals. | Sound, stricter |

## Since made stricter

- `judge/memory.rs` excuses a doubled space only beside the words of its racing cut.
- `claims.rs` has the old input and text again, as an expected failure. `formed.rs` asserts its two marks, and has the old set-up with its outcome.
- Seed 27 of `drafting.rs` is a blemish again (`Intrudes`). Seed 2 is still open, and its shrunk story is in `stories.txt`.

# Two authors who made the same revert shielded it from each other's sweeps

Found by the author of [the fix for sweeps' lifts](sweep-misses-steps.md), and confirmed on a real peer.

**How it showed.** Two agents each took back one run of a lawyer. Each was then taken back as an author, and the run stayed away. So it did if they had undone each other's steps.

**Cause.** A take-back wrote only where it changed a level. The next could not tell that the first author's steps no longer counted.

**Tried, and undone** (27212e00). The first request wrote a *waiver*: an undo with the step's level minus one. A tester of that fix found that it removed a lawyer's edit which was showing, since it voided
an author's undo and not the revert below it (`review_two_swept_authors_remove_an_edit.py`). A line of 1,400 undos of a waiver also held the peer for 2 s.

**Fix.** The rule came first: a target stands as the highest level says that a step wrote which is not cancelled. A take-back now writes a lift for every step of its author, with a level only where a target must turn.
Lifts and their undos are counted per step, as levels are per target (`history/toggles.rs`), and are no decisions. They bear the mark that lifts had already, so no format and no replicated rule changed.

**Tests.** `retract-sync/tests/take_backs.rs` plays every story of up to six steps by three authors against a model, and has checks that need none. Also `review_two_swept_authors_keep_a_shared_revert.py`,
`review_swept_authors_earlier_steps_count.py` and `review_racing_sweeps_keep_a_shared_revert.py`. On real peers, 600 random stories with spans, passages, choices, settlements and sweeps ended with a wrong text 267 times before, and never after.

**What the exhaustive test found.**

- A take-back first cancelled the author's take-back of themselves, and lifted the step anew. Its undo then undid both. Such toggles now stay (`works_against`).
- An older fault: a repeated undo of an earlier revert made a later one count as lifted, so an agent could undo a person's revert. What is in force now goes by levels.
- `changed` was true for any take-back with a lift, also if no text changed.

**Cost.** `lifts`, a sweep's documents and History now list undos that changed no text. A sweep that an earlier release completed can read as `pending` for such steps, until it is resumed.
Two take-backs that do not see each other each leave a shared revert, which stands until one is repeated or resumed. A cancelled revert's choices last while another's revert holds its level.

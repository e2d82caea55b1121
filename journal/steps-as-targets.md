# A step is a target like any run

## The problem

Taking back an author must also cancel their reverts, settlements and undos. Release ff5ea87e worked out, at the origin, how each
target *should* stand without those steps, and wrote that level in one undo for each step (a *lift*). Where the author's run was
reverted already, it wrote a *join*, which no text depended on but later plans did. Three known issues had one cause:

- Two reviewers who shared a revert were taken back at once on two peers. Each plan saw the other's revert standing, so neither wrote.
- A sweep's undo raced the take-back of whoever had reverted the run first, or that take-back's undo. The run ended wrong either way.
- A stranded first copy of a keyed take-back had not seen a colleague's revert, and wrote the level that lifted it.

A level that is *computed from other steps and then stored* is right only for the steps that its writer held.

## Options

| Option | Result |
| --- | --- |
| Servers write a correcting level when two sides meet | Not built. It is the background writing that made the merging of retries fragile, and the text would depend on who has written. |
| A run is reverted if any revert in effect names it | Not built. An undo then misses an equal revert that it has not seen, against the fourth promise. |
| **A level counts only while the step that wrote it is at an even level** | Built |

Only later steps can name a step, so the rule ends and is a function of the set of changes.

## What was decided on the way

- **What a take-back turned and what it only found** must be told apart, since its undo reverses the first and only lets go of the
  second. The plan was a mark for each. They are instead in the change's first and second operation. Every reader of "what did this
  revert select" already read the first alone, so none changed, and the format has nothing new.
- **A run that other reverts hold wholly, but in parts,** is held by those parts and not whole. Otherwise undoing the part would no longer restore it.
- **No exemption for an author's steps on their own runs.** The old code left them. With `since`, an agent that reverted its own good run
  from the day before now has that revert cancelled too, which is what "all that it did since" says. It also removes a case.
- **Supposing.** Repairs and choices are planned on the text without the author's steps. The old code wrote the lifts on a clone of
  the document. Now the checkout takes the planned levels as an overlay, which its own rule reads, so there is no clone.
  Setting a supposed level directly, as undos did, does not work: reading a cancelled step's targets again wipes it.
- **The cascade** is a work list, latest step first. Recursion would overflow on a long line of take-backs of take-backs, and any other order can read a target many times.
- **One undo for all that a request became** (copies, and an old take-back's lifts) is one change. So nothing is left that has to travel
  together, and the code that kept companions in one push, slice and log record went too.

## Wrong guesses

- I kept undoing a sweep's late revert "unless that overrules a colleague". With lifts apart from the revert that had worked by luck: the
  lift was undone and the revert was not. As one change, neither was, and a simulator story failed. The rule has a better tool: *cancel* the late
  step. That overrules nobody, so the test for overruling is deleted.
- A cancelled revert and a later fresh one write the same level, so "an earlier step wrote this level" no longer means `redundant`. It is now "the
  level had this parity, or was as high, in the version that the step saw".
- The overlay did nothing at first for a step that had never been cancelled, since a step's target was looked up among those with a *written* level. Every test passed, because
  none had a repair. A seeded test with runs that meet found it in 6 of 2,500 stories: the take-back repaired words that were about to change anyway.

## Checks

`crates/retract-sync/tests/take_backs.rs` has the model. Every story of four steps on two peers is compared with it after each change, in every
order of arrival, and after saving and loading. Promises that need no model are checked too: a step takes back its targets, a fresh one's undo and redo are
exact, and one undo lifts two reverts that raced. Seeded stories of 24 steps also read every past version.
`take_backs_in_text.rs` adds what the model lacks: parts of runs, choices, settlements and repairs. There a take-back must equal its preview, its undo and redo must be
exact, and taking back a reviewer who came last must give the text from before them.

## What it costs

- Reading a level asks one more question of each write that could be the greatest. Nothing is added to an edit.
- A take-back always writes, also where all is taken back already, since it must hold that. A repeated sweep leaves one redundant entry in each History.
- Stored joins, and lifts that wrote no level, no longer count, and are not listed. No stored text changes. But if the other reverter of such a run is
  taken back after the upgrade, the first author's revert is found standing, or the joined run returns. So each standing take-back should be repeated once.
- Stored lifts are plain undos. A revert that one has lifted and an undo has put back is undone by undoing that undo.

# No run's date decides anything

## The problem

A sweep had to tell an author's earlier work from later, and a revocation had to tell honest edits from late ones. Both went by the dates in
runs. Two rounds of fixes added notes that corrected wrong clocks, a mark in every nonce that said which notes applied, and rules for dates that were known
only within bounds. Three known issues were left, and two of them could not be fixed that way: a peer that starts with a wrong clock, writes, and restarts
without meeting anyone looks exactly like one whose clock was right.

## Sweeps

| Option | Result |
| --- | --- |
| Correct the dates better | Not possible, as above |
| Every sweep first makes a dry run, and stores the runs that it listed | The plan. It opens each document twice, and nothing can be taken back until the slowest document has been listed. |
| **Store the versions that the survey returned** | Built. The survey already had each document's heads, so there is no further pass. A dry run's preview still lists runs, since a person has seen that list. |

What a survey found, with the peers that were silent, is a *sighting*. A sweep's record holds a list of them: the first, the first that everyone answered, and one for
each answer. One function reads them for a run, a step or an undo: taken, left, or unsure.

- **When to ask.** The plan asked only where two holders were silent, since saved work is on two machines. That would silently leave what an agent had written to one cut-off
  server before the sweep, which the last release took back. It would also miss an edit that a laptop saved on one silent server. So the sweep also asks about work whose
  run *began* on a silent peer, and one silent holder is enough if the run began on no holder. With one machine down, work that begins on any other server raises no question.
- **The question must stop growing.** Otherwise every later run on a once-silent server would make a finished sweep incomplete again. So the first resume that everyone answers
  records its sighting too, and all that this lacks is later. It also means that `take` takes what was listed, and not what came while the reviewer was reading.
- **Two tries with one key** on two sides of a cut each add a sighting. Nothing has to pick a winner.
- **An earlier release's sweep** is one sighting that is blind everywhere. That is the whole upgrade, and it is also what an undo uses when it cannot read the record.

### A bug that came with it

A script for an old bug (a share and an agent's edit, saved on two sides of a cut that heals slowly) failed in 1 of 3 runs on the *released* binary when the
machine was busy: `complete`, with 60 of 60 documents untouched. The survey was filtered by reader, so the copies that had the work did not tell of it, and the
rest did so only if they knew that they lagged. With versions as the scope that would have been a plain miss. The survey now asks about every document, and a second one, made only
if some are restricted, says which the caller may be told of. A document that is not theirs costs one refused step. In the record its ID is hashed, since the caller's laptop may fetch that.

## Revocations

An edit escapes its mark if a server has a record of holding it at the revocation. Each server writes a lapse only if that changes a mark: it marks what it did not
hold, or clears what it did. The stored form is the old one with no time in it, so old marks are read by the same code.

Taken literally, that rule fails in ordinary use, which I found by thinking through a restore, and not by a test:

| Case | Without a further rule | Now |
| --- | --- | --- |
| A copy is restored, or goes to a new home, after a revocation | It has no record, so it marks all that the leaver ever wrote | The first entry of a copy's growth is what it came with. It leaves that to the servers that it came from, and clears nothing. |
| The document grows for months, and the 16 entries are thinned | A later look finds no entry near the revocation, and marks honest work | The entry that answered is pinned |
| The upgrade, with entries that are thinned already | The same | Only the last old entry is read, as what the copy came with |

One use of a date is left, and it can only add a mark: a copy that came later marks a run that is dated after the revocation, in case the only server that knew had handed
the document on before it heard. A server with a record clears that. So an edit escapes only if that server dropped or lost its record *and* its clock was slow.

I considered writing a lapse for every run of a revoked token, so that the evidence travels in the document. That is 250 bytes a run, and still nothing for a document that is not opened before it moves.

The plan gave up on whatever a process does before it knows the cluster's time. But its steady clock dates that afterwards, for growth and for a revocation alike. With that, every old story
about servers keeps its exact marks. Only a process that ends first loses the date, and then errs towards marking.

## Checks

`stories/clocks.rs` in the simulator plays each wrong clock as before, and expects the same runs taken and the same runs asked about under all of them. `stories/dates.rs` draws cuts,
restarts and clocks from a seed. The simulator's own judge of sweeps no longer allows for any error of a clock.

## What it costs

Three real peers on a loaded shared machine, debug builds, old and new in turn, three times each. The noise is larger than any difference.

| ms | Before | After |
| --- | --- | --- |
| One document, with a key (median of 8) | 18, 17, 16 | 5, 20, 6 |
| One document, without (median of 7), which now makes a record too | 9, 5, 12 | 5, 16, 5 |
| 400 documents | 76, 149, 93 | 162, 162, 73 |
| Their resume | 60, 51, 63 | 104, 79, 53 |
| Their undo | 65, 126, 83 | 118, 122, 67 |

In 3,600 new seeds of the simulator, none failed. 1,280 sweeps were completed under faults, and 99 asked a question. 1,200 new seeds of each story in `dates.rs` passed.

- After a partition a resume may ask one question, where the last release guessed, nearly always rightly. A program that resumes until `complete` must answer it.
- Every sweep has a record, also one without a key. One that began on a cut-off peer can be resumed elsewhere only once that peer is back. Its undo works at once, but is not `complete` until then.
- Work that was only on an offline laptop at a revocation is marked, however old it is.
- A server that was behind at a revocation can mark honest work for a moment, until one that held it answers.

## A copy that came before its server had heard

A copy that came after a revocation trusted what it came with, and left that to the servers that it came from. If those had dropped theirs before they heard, only the run's date could mark the edit. That was listed as needing a slow clock.
It does not: a run that was opened before the revocation has an early date too. `an_edit_is_marked_although_every_server_…` failed with every clock right.

Now a server that hears of a revocation notes, in each copy that has come since it was made, that it held nothing then. And no server drops a copy that it has not held against every revocation that it knows.

| Option | Why not |
| --- | --- |
| Every later copy marks what it came with | Servers that find nothing wrong write nothing, so all honest work would be marked once its copies had moved |
| A leaving holder writes its record of growth into the document | Up to 16 versions for each copy that moves, for a rare case |
| Store when each revocation was heard | A new disk hears before it knows the time |

The cost: if all of a document's holders change between a revocation and the news of it, that token's earlier work there is marked too. A drain of 3,000 documents took 9.2 s with a revocation and 9.5 s without, in one run each
of an unoptimised build at a load of 86. A backup still judges nothing: if it is made before its server has looked at the document, and is then the only copy, the run's date alone marks.

At first a copy waited for the cluster's time before it was judged and dropped. Seed 5100030299 failed: after a blackout with one machine dead, no server learnt that time, and no copy was ever handed on. Such a copy is now judged without it.

## A backup carries the record

A restored copy had no record of growth, so it trusted all that it came with. An edit escaped its mark if its server had not loaded the document since it heard, or had not heard at all.

| Option | Why not |
| --- | --- |
| The backup writes the marks | It covers only revocations that its server has heard of |
| A restored copy marks all that it came with | Every leaver's honest work, after every restore |
| Merge the records of all backups, by replaying the changes in the order of their times | It replays each history once for each backup |
| **The backup holds the record, and a restore keeps that of the copy which has most** | Chosen |

The record counts operations in one copy's order, so a backup that has all of the folder's and more brings its order too. If each has something that the other lacks, the rest counts as late, which errs towards marking.

Three things followed that the plan lacked. A busy document's record is on disk only as of its last pause, so honest work would have been marked: a server now stores it on hearing of a revocation.
A restored copy must note its size at its first load, or a revocation made afterwards marks its tail. And a backup disowns what its copy came with for every revocation after the last that it knew, as its server would have.

What is left: an unheard revocation that is older than a heard one, in a copy that moved after it, on a cluster that is then lost. The run's date still marks there. `stories/backups.rs` draws the rest, and fails without the record.

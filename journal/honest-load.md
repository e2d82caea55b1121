# A load with the hard cases in it

## The problem

The load generator left out what makes the main job hard. Every author had a clause of their own, so no report had anything in it.
Documents were 60 words drawn at random, with no past. Agents trickled at 50 edits a second, after opening with half a run in one
request. There were no previews, undos, cursors or TLS, and one connection on each replica was timed, so holding back the others'
notices would have improved the score. The difficulty in mending that is the check: the generator must still know what every
document has to say, without an engine of its own.

## How a corrected run can be foretold

| Option | Why not, or why |
| --- | --- |
| Link the engine or the model into the generator | The check would share the engine's mistakes, could not be run against an older release, and the model takes milliseconds for each key |
| Compare only the replicas with each other | Replicas that agree may all be wrong |
| Let lawyers correct at random, and judge with the ledger of `retract-traffic` | It needs every word to be unique, and has room for 128 edits |
| **Plan each run so that the rules fix its outcome** | Chosen |

A run replaces stretches of one to five words, at least two words apart, from left to right. A lawyer overwrites one word in some
of them. If the replacement has up to three words it stays as corrected. Otherwise the original returns, and the word is stranded
before, after or inside it. So the clause after the revert is a pattern with a few free choices. The reviewer reads the clause, checks it
against the pattern and adopts it, and the next run is planned on that. After an undo the text is known exactly.

The lawyer works only to the left of the agent's caret. So the agent counts offsets from the clause's end and the lawyer from
its start, and neither transforms anything. Each keeps a mirror of the clause, and sends an edit only once its replica shows what the edit
builds on. That wait is part of the edit's time, as it would be for a person. Corrections begin when three quarters of a run are
streamed, and are for words in its first half, so on a healthy cluster nobody waits.

What it does not try: corrections that race the revert or each other, and deletions around a replacement. `retract-traffic` has those.

## Other choices

- **The contracts choose the load.** They are stored in the list of documents, so no flag of `load` can mismatch its corpus, and the
  old command lines give the old load.
- **Agents rest.** 300 agents at 340 tokens a second would be twice the firm's ceiling. They stream a run at that speed, and rest to
  keep their share. At the ceiling a run takes 6 s of each 40.
- **Every connection is a witness.** The set of those who still owe a notice grew from 8 bits to 128.
- **One review of a run is followed at a time,** since a notice names the run and not the step. A late undo is still timed from when it was due.

## Figures

Three peers of release ff5ea87e with their folders in memory, on a 32-core machine that had over 100 runnable threads from other work. One run of each. So these
show that the load works and what it finds, and **say nothing about speed**: the first two rows are the same load.

| Load | Keystroke p99, ms | Agent's edit p99 | Revert p50; slowest | Entries in reports | Peers' processor, s | Generator's |
| --- | --- | --- | --- | --- | --- | --- |
| Plain, by the released generator: 3,000 edits/s, 260 authors, 600 documents, 40 s | 24 | 24 | 40; 85 | not counted | 52 | 13 |
| Plain, by the new generator | 48 | 60 | 29; 139 | 0 | 46 | 11 |
| Realistic, with TLS | 39 | 42 | 89; 186 | 949 in 13 | 56 | 18 |
| Realistic: 8,000 edits/s, 90 authors, 200 documents, 30 s | 164 | 3,883 | 78; 2,851 | 2,519 in 34 | 51 | 10 |

The last row has the known collapse: an agent in a busy document falls seconds behind. It has not been run at the firm's ceiling.

## A wrong guess, and a wrong text

The first version let the lawyer begin once the word to be corrected showed. Under overload, two reviews of 49 were then wrong. An edit holds only what its author saw, so a lawyer on
a late replica had rightly held two words of three. The lawyer now waits for the whole replacement and the word after it.

One review in 40 was still wrong: the first word of an original came back beside a replacement that was held. To tell whose mistake that was, we played plans straight on the engines,
four runs in a row on one clause of 40 words. The product was wrong in 1 of 1,600 reverts, in the same way, where a run rewrote words that an earlier review had left. The model was right in all of
2,084, that one included. So it is the known fault of runs that pile up, and a long realistic load on this engine will report it.

## Clients that are the shipped one, and people who type as the editor does

The generator had its own copy of the rules for leaving a peer, and its watchers never came back. Now every client is a `Session` of the Rust client, which
learnt to keep a mirror for that. An error that it hands to its caller counts as a failed request. A client that has moved is still not timed any more,
since a welcome does not say which edits it holds.

People also sent each key at the newest version, which no editor does. They now ask for exact answers, and type on the version of their last answer.
On three full peers that added about 13% of stepping to and from old bases.

**That found a wrong text that no other test had.** In the hottest document, about once a run, one request's keys landed 4 to 30 characters from their
place, on all replicas alike.

- I blamed my new failover first, and then resends that two peers might plan differently. 11,419 forced moves gave no wrong text.
- Authors who compared their clause after every answer caught it with no move at all: two keys on one peer, 6 ms apart, both 10 characters off. All three replicas
  gave the text at their base as the client had it. So a checkout had been wrong at an old base, for a moment.
- Replaying that history with steps to random old versions did not show it.

It was in the word engine's kept readings, which compared with a page from before a step.

| Also tried | Result |
| --- | --- |
| Generators that nap for 300 µs, so that a peer's write need not wake them (d97b5ac7) | 303 µs an edit with it and 297 without, one run each. Removed in 3bcb8ee5. |
| Measuring straight after the import | Loads and snapshots took 17% of three peers, much of it for the log's last thousands of documents. The script now runs a minute of load before it keeps the folders. |

## Every revert

Reverts near a client's move were counted apart, and a client that had moved was no longer waited for. Under overload those are the slow ones. Now the row `every revert` has them all, and waits for
moved clients too. A revert that is in a welcome brings no notice, so the generator asks the client's new peer whether the run stands taken back, after the welcome's version, and takes the time of that answer.
The old rows remain. In four runs at 50,000 edits a second the slowest 1% took 430, 125, 651 and 98 ms by the old row, and 4,948, 5,472, 1,278 and 98 by the new.
Edits still do not wait for a client that has moved, though `every keystroke` includes those near a move.

The load's three tests on real processes passed 17 of 44 rounds while 32 cores had 270 to 440 runnable threads. In each failure edits or saves had missed the load's 15 s of grace, and eadbbd31 failed 3 of 3 beside them.
With 65 to 235 runnable threads they then passed 16 of 16.

# A race is judged once

## The problem

Servers write some changes by themselves: repairs of lines, words and emphasis where two changes raced, and the take-back
of a stream's late rest. Each was judged against the present text, and how far a server had got was only in its memory. So a
server that read a document again judged its whole history again, against a text that later edits had changed. Five scripts
showed it: after a restart, a join or a few idle minutes, paragraphs parted and an agent's accepted edit was taken back.

## Options

| Option | Result |
| --- | --- |
| Write nothing for a race once a later change has seen both sides | No load changes the text after later edits. But a race on a laptop whose owner has typed on is never repaired. |
| Repair such a race only if that was due at the later change's base | Of 20,000 racing stories, a load changed 6 and a refill in pieces 68, against 171 and 72 before. |
| Make "due" a function of the history alone | Not built. Every change to the rules would find old races due, so each upgrade would change texts. |
| Store in the history that a race was judged | Not built. On a busy document nearly every key races, so that doubles the changes. |
| **What a server has stored or sent, it has judged** | Chosen. No format changes, and a load scans no races at all. |

The first two figures come from a trial on release f89a2b2c, with other stories than the test's. That test plays each story twice,
and in one a server loads its snapshot or its log, or is refilled in pieces, after every step. None of 20,000 stories from seed 1,000,000
then differs, and 4,102 of them need a repair. If the test does not say what has been judged, 42 of 2,000 differ, 11 of them in their text.
`retract-traffic count --seed 83120000 --stories 600` fails the same 31 stories before and after.

## How it holds

- **The log.** The changes of one step share a record, which is stored whole or not at all. So a repair is on disk if its cause
  is. It used to wait while the disk was busy, and now goes over that budget. A merged snapshot has its repairs in it.
- **Pulls.** A server's answer ends with its version, and what met within that is not judged. Races between it and the asker's own
  changes are. Between slices, the changes so far stand for that version. A copy that is being filled judges nothing until the end.
- **Laptops** judge nothing. Their seals say what a server has held.
- **Pushes** are judged one by one, also those that had waited for a parent.
- **Streams.** An edit is judged when it meets the revert's note, and by the text that its writer had.

## Wrong guesses

- "A repair is the other server's business if that had all the changes which it names." An undo can bring two sides together, and
  the repair does not name it. So for lines the joint is looked at in the other server's version. That costs a checkout, but only
  once a repair has been found.
- "Then no old race can come up." A late Backspace at the end of another paragraph still parted the old joint, since the search for
  joints reaches back over a row of text. So a joint is also left if it read the same before the racer came, and the racer's run had
  no part in it.
- Putting off all judging until a pull has ended loses repairs with no fault: two servers that pull from each other each believe the other.

## The other writers

| Writer | Decides by | After a load |
| --- | --- | --- |
| Hops and ties | The history and standings | Not looked at again |
| Late copies and restores, stranded copies, called-off sweeps | The history alone, at each new step | Find nothing, unless the rule changes: see [the restore](bugs/upgrade-cancels-a-restore.md). They wait while a copy is catching up, since the rest may have their cancellation and its undo. |
| Closes, lapses, late filings, holders, rescued access | Clocks, the register and stored summaries | Write no text |
| Agreed plans, outgrown claims | A client's request | Do not run |

## What is left

- A server of an earlier release still judges old races when it loads, until it is upgraded.
- If two backups that each have one side of a race are restored into one folder, no server judges that race.
- A server that takes live pushes in another order than the rest can find a repair due that they did not. That comes within the
  time of a push.

# Reverts go first on a busy loop

## The problem

On three real servers at 25,000 edits a second, the typical revert took 54 ms, of which planning it was 3. A trace of each step, with `perf`'s samples on the same clock,
showed where the rest went. It took 13 ms to arrive and be answered, and 28 to be saved, with a round trip of 4 ms and commits of 1 to 2.
Each of its six steps waited for a loop to come round, and the loops were ready but had no core for 20 to 26% of the time, although the cores were only 80% busy.

All figures are single runs of builds without link-time optimisation, with the switches set from the environment. The hosts took between 1 and 14% of the servers' time, which moves a
median as much as these changes do, so each row gives that too. [The last table](where-the-time-goes.md#the-end-aa177f20) has the finished build.

## What each change gained

Three servers on six cores each of one machine, 60,000 documents, 30,000 edits a second, 40 s. Urgent jobs ran at nice 5, which was not kept. Each row differs from the first in what it names.

| | Taken by the host | Revert: median; 90% | Of that, the save | Keystroke: median; 99% | The loop waits for its core |
| --- | --: | --: | --: | --: | --: |
| Haste, and a core for each lane | 7% | 28; 57 ms | 15 ms | 40; 447 ms | 15% |
| Without haste | 8% | 41; 76 | 23 | 42; 311 | 14% |
| Without the lanes' own cores | 14% | 54; 109 | 28 | 92; 967 | 23% |
| Strain adds 2 ms to a tick and not 9, and news is held up to 60 ms and not 24 | 2% | 18; 34 | 9 | 24; 134 | 14% |

- **Haste.** For 20 ms after a lane has applied a revert, or a person has asked for one, its rounds take 0.4 ms and it neither sleeps nor waits for commits. The request passes the queue,
  and what it leaves is flushed at once. Those last two took the waits before the write from 1.1 and 2.4 ms to 0.2 and 0.1, and their slowest 1% from 23 and 37 ms to 1 and 3.
  A loop hurries for a quarter of its time at most, so a sweep cannot end its batching. A quiet loop has none to give up, and never hurries.
- **A core for each lane,** if the process has just as many. The system often put two loops on one core. On the real servers they waited 13 to 20% of the time with it, and 23 to 31% without,
  and the slowest 1% of turns took 16 to 24 ms against 39 to 82. The price is that a lane cannot leave a core which another program fills.
- **Holding comes before longer ticks.** A revert must arrive before it can hurry anything, so it waits for a tick on each machine. But at 50,000 edits a second short ticks cost capacity: with 2 ms at most
  the revert's median was 47 ms and the keystroke's 295, and with 9 ms they were 65 and 153. So the tick now grows with the cube of the strain, to the same 9 ms. That curve itself was not run against the two.
  Readers of a busy document on a full peer see keys up to 36 ms later than before.
- **Not measured apart:** urgent jobs keep their threads instead of starting one each, the commit thread takes short slices, a request that moves to another lane ends that one's sleep,
  and a task that another thread wakes waits for 8 others and not for all.

## Tried in vain

| Idea | What became of it |
| --- | --- |
| Plan up to 16 late keys on the loop, and not on a copy | Built as "Plan a few late keys on the loop, where they cost less than a copy", and removed. At 40,000 a second there were 662 copies against 974, and the revert took 22; 128 ms against 21; 127. The copies that matter are of 20 to 160 keys. |
| Workers in the idle class, and urgent jobs at nice 10 | The loops waited half as long for their cores, but 1,259 requests failed against 48. Late typists wait for those jobs. |
| No wait for the commit, and no longer ticks at all | More commits, and the cluster fell behind sooner. The disk changed in the same run, so this proves little. |
| The commit thread on its loop's core | It shared the run with the idle class, and showed nothing. |
| mimalloc, preloaded | 167 µs of a server for an edit against 175, at 25,000 a second. It got huge pages for a quarter of its memory at most. Not taken, since the limits on memory were not tested with it. |
| Looking for quiet machines | A loop of hashing saw no time taken by the host on machines that lost 60% under the load a minute before. New ones were as bad within minutes. |

A wrong guess: that a slow revert is slow itself. At 50,000 a second every one of the slowest was **asked** seconds late, because its agent's or its lawyer's edits were not yet saved.
Once asked, they took 5 to 150 ms. Nothing in the loop's order can cure that.

## The early hold on news, taken out

A loop that worked more than 35% of its time held others' changes for readers, for up to 60 ms. [Against 492499d6](figures/against-492499d6.md) that doubled an agent's wait at a fifth of the peak.
It had only been timed together with the shorter tick, in the last row of the first table, on a host that took less. These runs time it by itself: one build with the switch in the environment,
the same documents, one quiet 32-core machine. The last of each cell is the share that the host took.

| Median, or as named, in ms | From 35% of work | From 70% | No early hold |
| --- | --- | --- | --- |
| Ten one-core peers, 10,000 a second, twice: agent's edit | 51, 48 | 32, 34 | 30, 29 |
| keystroke, 90% | 59, 57 | 50, 53 | 32, 36 |
| revert | 11, 11 | 15, 11 | 13, 14 |
| µs an edit | 707, 764 | 805, 783 | 748, 842 |
| Three of six cores, 25,000: agent's edit; revert; its 99% | 28; 10; 35; 0.3% | 15; 11; 29; 1% | 16; 13; 41; 3% |
| 40,000 | 50; 14; 70; 0.8% | 27; 14; 60; 0.2% | 34; 20; 65; 5% |
| 50,000 | 100; 41; 268; 5% | 101; 53; 3,326; 7%, with more memory | 101; 47; 4,358; 8% |

- **It was the cause.** Without it, readers wait as long as in 492499d6. It had saved 6 to 9% of the processor on peers that had time to spare.
- **A later start does not cure it.** Waiting for the core and for the commit counts as work, so one-core peers that are a quarter idle measure 70%.
- **No gain at the peak could be told from the host's share,** by which the runs at 40,000 and 50,000 can be ordered too. These are single runs, so a small one may be hidden. At 50,000 strain holds news for 45 ms anyway.

So only strain holds news now, and only while the loop has too little rest. The hold was added in 0f6b563b and 2a626dc3.

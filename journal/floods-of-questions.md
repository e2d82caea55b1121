# Floods of questions

`status`, lists, searches and unknown IDs are flooded to every server. So their cost is the cluster's size times their rate, and only
the first server of a call had any limit, which was for each author.

## The problem

48 servers shared one core, and each was asked for `status` 2.5 times a second for 12 s. 1,243 of 1,440 calls got no answer, and 27 s after the
last the core was still full. Three things fed each other: a retry of all waiting questions at each receipt, a new flood of each
unanswered question every second, and relays that forgot a question after 6 s and then took its echo for a new one.

## Options

| Option | Why not, or why |
| --- | --- |
| Only remove the quadratic retry | Work would still be the rate times the size, with no limit on the rate. |
| A fixed share of a rate for each server | With 200 servers that is 6 lists a second, also while the rest of the cluster is idle. |
| A window of questions in flight, alone | It follows the machines' speed, but a closed loop fills them to 100% whenever enough callers wait. |
| A rest after each question, in proportion to its time | The same, once there are more askers than the proportion. |
| A queue at each relay | It adds a turn of the loop to every hop, and a dropped question shows as a silent server and not as 429. |
| **One budget that every server follows by itself, and a window** | Chosen. |

Those were reasoned and not built. The chosen one rests on the flood itself: a server sees every question of the cluster, so it knows
the total rate with no new message, also beside an earlier release. It asks while the total is within the budget, or its own asking
within its share. Prices are fixed numbers, since the node has no stopwatch. The window covers machines that are slower than the prices
suppose: it halves when most answers take over 250 ms. A question leaves the window when most servers have answered, so a dead
server does not look like load.

All waiting and refusing is at the asker, where a 429 can be given. Relays drop only what is past its deadline, or far beyond the
budget, which takes askers of an earlier release.

The deadline travels as the time that is left, less half of each link's latest round trip, so no clocks need agree. Below level 3 it
cannot travel. Each hop then supposes 6 s, and an ID is remembered for 36.

## Results

The same 48 servers, on a debug build, answer all 1,440 calls and are idle afterwards.

In the simulator, a hundred programs ask 6,000 to 8,000 questions of all four kinds within a second. A step is a question that arrives, a try to answer
one, or an answer that is taken or passed on.

| Servers | Answered; the rest got 429 | Last reply | Steps on each server | Steps 5 s later |
| --: | --: | --: | --: | --: |
| 3 | 4,099 | 2.2 s | 11,804 | 0 |
| 13 | 4,165 | 2.2 s | 27,333 | 0 |
| 66 | 3,843 | 2.2 s | 36,036 | 0 |
| 200 | 4,130 | 2.6 s | 45,175 | 0 |

The simulator charges no time for those steps, so it shows the budget and not the window. The two large sizes take minutes, and run with `--ignored`.
There the cluster's idle traffic was 2.3 times as much afterwards as before, so the story now counts it for each link: asking about an ID dials its
likely holders, and such links stay for a while.

## A wrong guess

A status that waits for the next roll call was first given its full patience from the start of that call. Its asker's deadline could
then pass with its own count of the documents in, and the others' not. A story of a rebuild showed that. Patience runs from the question.

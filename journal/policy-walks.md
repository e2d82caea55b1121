# The walks that let a streaming agent fall behind for good

Three one-core peers, 100 documents and `retract-bench load --rate 8000 --authors 90` gave single requests of 26 s, and a fifth to two fifths of the
agents' edits never came. Two fifths of all processor time was in `Graph::reaches`. `Site::width_at` calls it to ask whether a neighbour
of an edit had raced that edit's site.

I first took it for a few very long walks. `reaches` stops early only at a change that had seen everything before it, or in the older
change's chain, and in a busy document neither comes. A sample of the calls then showed the other half: some 200 calls for each edit, of 20 to 80 steps, and
nearly all about the same five pairs of runs.

| Change, by itself | Agents' edits that failed, of 48,000 | Verdict |
| --- | --- | --- |
| None | 13,647 | |
| Bound the walk, and take a long one for "seen" | Not run | The bound would count a replica's own segments, so peers would plan different changes. |
| Stop at a change whose parents were once this replica's heads (`prefix_in`) | 13,347 | No gain. Probably parents seldom equal the heads. |
| After 64 steps also walk forward from the older change, until the two meet in a chain | 7,477 | Kept. It is exact, and free for short walks. |
| Ask through the review's `Past`, which remembers an answer for each pair of chains, once for each site | 0 | Kept |

Those are single runs of 20 s on a busy machine. On a quiet one, in three alternating runs of 15 s, `Past` alone took the failed agents' edits from
10,822, 3,923 and 7,859 to none, and the failed reverts from 7 of 17, 3 of 8 and 5 of 11 to none. The agents' p99 was still 1.4, 8.4 and 4.8 s, since the policy
still reads every hidden neighbour at each key. Ten peers at 25,000 edits/s did not change.

`line_ends::starts_line` was the other suspect. It is in none of the profiles of these two loads, and I found no exact way to shorten it, so it stays until
the policy goes.

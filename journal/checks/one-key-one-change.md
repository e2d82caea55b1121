# A second person's check of keyed writes

On real peers at `87538bc0`, in an unoptimised build at a load of 100 to 140, by someone who did not write the agreement.

| Try | Result |
| --- | --- |
| Revert, edit, rename and undo by command and in Python, on a laptop that is just offline, long offline, or cut off with one home | Right, and saved in the last case. A write that must be agreed waits 1.5 s for the health of silent peers. |
| A revert whose first try is cut off, its retry elsewhere, an undo, and the heal | The run stays restored |
| A stranded removal whose retry changes nothing, and a later readmission | The author stays in |
| One edit of 750,000 characters, sent to three peers at once | One change |
| 6,371 keyed edits in four runs, each sent to up to three of five peers at once, under cuts, kills, pauses and one wiped disk | No second change or name, no saved edit lost, and no refused one taken |
| A Python client with the office first and an offline laptop second, where the office's address never answers a connect | **Failed.** An attempt that had never connected counted as in doubt, so the laptop was never told to write alone. |
| `cut_off`, a retry elsewhere that gets `no_match`, the edit made anew, and the heal | **Both edits show.** The first try was finished at the heal. |

Both failures went to the agreement's author.

The first two of six such runs under faults ended because `status` did not say Safe in time, at the peak of that load. The script did not record whether that was in its set-up or after the faults, and kept no logs.
The same two seeds then passed twice each, with logging added. So that is not traced.

## The two runs that were not Safe, tried again

It is still not reproduced, but a lack of processor time is not the cause.

| Try | Result |
| --- | --- |
| The same two seeds, with all five peers, the relays and the clients on a quarter of one core | Safe, and 5,680 keys right |
| Again at nice 14 beside two busy loops | Safe, and 645 keys right |
| The set-up and a new disk alone, beside twelve busy loops, in case the threads of low priority starve | Safe in 0.5 and 2.1 s |
| The story in the simulator, with stalls and commits of up to a second that never end, 42 seeds | Safe in each. It is now `a_starved_cluster_says_safe_…`. |

Both failures came together, on a machine whose disk was nearly full. A full disk keeps a peer from confirming until it is restarted, as it should. That would fit, but is only a guess.

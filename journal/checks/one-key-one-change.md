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

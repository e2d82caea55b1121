# The 179 promises at 53fa9232

Checked by a tester who wrote none of the product, with [tests/promises](../../tests/promises/README.md). Every server had three lanes, until a fault changed that.

**No record lost a saved write, showed a wrong text or let anyone in.** The records exercise 171 promises, all of the brief's among them. 170 pass, and G1 fails once.
A pass means only that these runs did not break it. The bugs in docs/known-issues.md were not run again, and still break the promises that they name.
Later commits, such as the fix of late grants, were not checked.

| Run | Build | Seed | Requests | Faults | Peers could run | Verdict |
| --- | --- | --- | --: | --: | --: | --- |
| Load | release | 9338 | 95,711 | 24 | 44% | Passes |
| Load | dev | 9331 | 71,846 | 37 | 30% | Passes |
| Upgrade from 492499d6, calm | release | 9339 | 112,682 | 18 | 40% | **G1 fails 1 of 8** |
| The same with a fault after each step | dev | 9332 | 113,060 | 30 | 28% | Passes. One of its four programs met an error, and is then not judged. |
| All 47 drills | dev | 9333 to 9337 | 50,480 | 217 | 38 to 64% | Pass |

The computer was overloaded throughout, and deadlines leave out the time in which a peer could not run. So **the 5 s of C2 and the other deadlines were judged loosely.**

## The upgrade

Laptop first, then each server, with two steps back and the level held once. The level stayed at 1 until the hold was lifted, and the lanes then opened under load.
The backups of step 1 rebuilt a cluster of 492499d6, with every text right.

**Requests do fail, with `run_closed`.** A run takes edits only on servers of the release that opened it, also where a server passes the call on. In the calm run that ended 2 runs
of 0.6.0's Python client and 74 stories. It also made one plain `retract edit` of 0.6.0 exit with "run … is closed", which is the FAIL: the judge excuses that code only in the Python client.
Today's upgrading.md allows it. 492499d6's page stated the rule about edit rules, but also that "an upgraded peer behaves as the old ones do", and showed upgrades in which no request failed. Its reader will not expect this.

## What exercised each promise

| Record | Promises |
| --- | --- |
| Load and drills | S1, S2, S4, C1, C2, C4, C5, R1 to R6, R11, R16, R17, R19, U1, U2, T1 to T3, T5, T6, F4, F9, F11, A5, O2, O4, G1, G2, G5, J1, J2, I2, I3, E4, V3 |
| Load, with the upgrade | S3, S5, S6, C3, C6, R7 to R10, R12 to R14, R18, U3 to U5, W1 to W4, T8, M1, M2, Y1 to Y6, F1 to F3, F5, A1, A2, A4, A6, A8, L1, L2, O1, O3, Z5, J4, J6, I1, I4, X1, X3, Q1 to Q5, K1 to K5, E1 to E3, V1, V2, V4, D1 to D8, D10, D11 |
| Drills | C7, R15, R20, T4, T7, T9, T10, Y7 to Y9, F6 to F8, F10, F12, A3, A7, A9, L3 to L5, O5 to O10, G3, G4, Z1 to Z4, J3, J5, J7, J8, I5, I6, X2, X4 to X6, P1 to P3, Q6, D9, N1 to N5, H1 to H4 |
| None | J9 (sign-in) and B1 to B7 (the editor). PROMISES.md names their tests, which were not run here. |

On the dev build these had at most three checks: T7, F2, F7, A3, A9, L3 to L5, O10, G3, G4, Z3, Z4, J7, J8, I5, X6, P1, P3, Q6, D9, N3, N5, H1, H3, H4.

- **Reverts by clause, or sparing, beside laptops and old disks:** 135 were refused and 18 taken, none in part. At eadbbd31, 16 rounds more gave 299 and 64.
- **Waiting edits on a stale peer:** 72 typists and 24 Python programs. Each text was exact.
- **The brief's case:** two reviewers at once took back 2,000 edits amid 80,400 others, after 3 million letters were typed or erased in 30,000 splices. The slower took 195 ms, and the longest keystroke 32 ms.
  With 3 million separate splices the ageing had not ended after half an hour, so that was given up.

## Found at eadbbd31, and since fixed

- With one of five clocks 2 s slow, `active_since` never listed 13 of 30 changed documents. With three servers it seldom shows, since the slow one holds every document.
- On a server whose clock was 3 s fast, paging through a search skipped 1 or 2 of 24 documents.

## The simulator

| Commit | Seeds | Failed |
| --- | --- | --- |
| eadbbd31 | 1,500 from 8470000000 | 8470000267 |
| 225bf986, whose retract-sync is that of 53fa9232 | 10,000 from 8471000000 | 8471000228, 8471005172, 8471007061, 8471009358 |

A seed costs 1.07 CPU-seconds. None of the five reports lost text. A seed stops at its first failure.

- **8470000267, the product's.** A drained server is cut off one way just as it leaves. Asked for the status, it says that it has left, so the operator switches it off. The others never heard, list it as draining and down, and are not Safe. The seed plays differently at 225bf986, and nothing was fixed.
- **8471007061, probably the product's, not traced.** Four holders of a document keep an open plan of a keyed write long after the faults, although all its holders are up. So a surplus copy is never dropped.
- **8471005172, not traced.** An accepted word is `open` again. Its run was later reverted with `keep`, and its author typed on elsewhere.
- **8471009358, not traced.** The same check, for an accepted line of which nothing shows any more.
- **8471000228, the judge's.** The author finished a word inside the accepted passage afterwards, which opens it again by reviewing.md.

## Changes of the checker

- **T5 and T6 were wrong, and the product right.** The docs of 492499d6 and of today allow two IDs, and have a cut-off peer take undos. T6 now demands that for the Ctrl-Z of a restore too.
  T5 excuses a second ID only where a second copy can have been made. It then demands one receipt at the end, that each ID works, and one entry in the list. A planted breach of each was caught.
  T1's count of listed copies skips a pair of which just one was `redundant`, as guarantees.md does.
- A 409 with `uncertain` ends a story, and is counted.
- The disk keeps unsynced names for each directory. Before, one lane's fsync would have covered all. With fsync turned off, `slow_syncs` fails 4 of 4.
- Deadlines no longer leave out the waits of the index's threads.
- My first expected text for clause 14 was wrong. The run's adjacent words are one replacement, so the original returns beside a word that overwrites one of them (rule 4), and the report says `stranded`.
- plant.py caught 22 plants and had no case for one, and then stopped on a record made with `--places 0`. The rest were not run, and the new judges of walls and search have no plants.

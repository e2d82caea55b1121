# The promises at f13f39be

Checked by the tester of the core, who wrote none of the code: four runs of `tests/promises` under load (seeds 101 to 104; 913,000 requests and 123 faults),
all drills, and 1,900 random stories of restores and retried steps.

**132 pass, 16 fail, and 9 are not exercised.** G2 and G4 need a second format level, and B1 to B7 a browser.

| Failed | Why |
| --- | --- |
| C5 | core-9 (`changed`) |
| R1 | core-9 |
| R3 | core-12 |
| R16 | core-11 |
| R19 | core-11 |
| U2 | core-11 |
| U4 | core-13 |
| T1 | core-9, 15 |
| T2 | core-14, 15 |
| T5 | core-9, 11; two names |
| T6 | shared judge only: a cut-off peer takes a keyed revert |
| Y6 | core-10 |
| O3 | core-10 |
| G1 | core-14 |
| P2 | known live-6 |
| V3 | core-9, 11, 12 |

## The judge

- T6 was rewritten when reverts stopped needing a quorum. Its judge then passed any answer but `cut_off`. It now demands that the step is taken, unless the peer was silent, busy or lacked the run.
- T5's judge is as strict as before, and fails: two tries of one keyed revert can get two names, also when they reach two peers at once with no fault.
- One alarm for S2 was false. The judge had taken a live socket's echo for a durable 202.

# The promises, before and after reverts left the agreement

Two testers who wrote none of the product ran `tests/promises`, on a machine at a load of 50 to 120.

| Commit | Runs | Pass | Fail | Not exercised |
| --- | --- | --- | --- | --- |
| `e710879b` | Four under load, with 670,000 requests and 124 faults, and the drills | 137 | 10: T1, T5, T7, T9, Y4, Y9, F11, F12, P2, E4 | 10 |
| `05d039e1` | Seeds 4101 and 4102, shortened, on a dev build, and the drills | 139 | 6 | 12 |

| Failure at `05d039e1` | What is known |
| --- | --- |
| T1 | One keyed revert is listed under two names. Not traced. |
| T5, T6 | The samples are keyed reverts on a cut-off peer, which are now taken on purpose. Both promises and the judge of T6 were changed afterwards, and nobody has checked or rerun that. The judge of T5 still demands one name. |
| O3 | Once, a rebuilt cluster was not Safe after 45 s: all servers were up, and one was behind on 110 of 736 documents. It may have been stuck. |
| P2 | The Python client took a sign-in page's JSON for a document (live-6). |
| G3 | Probably the set-up, which named e710879b as the oldest release. |

`plant.py` caught 44 of 48 planted faults. It missed L1's, two had no case in the record, and R11's needs a record with `places`.

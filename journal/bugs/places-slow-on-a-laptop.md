# `places` can take over 12 s on a laptop

Open. It breaks F9.

**How it shows.** After the last heal, the black-box checker asks all replicas of a document for `places` at once, and waits 12 s. At 08c514c the laptop gave no answer in seeds 5 and 8801.
It is not known whether one would have come. The laptop answered for another document meanwhile.

| Seed | Reverts | Servers, s | Laptop, s |
| --- | --- | --- | --- |
| 8801 | 271 | 2.7 to 3.3 | Over 12 |
| 5 | 395 | 2.5 to 9.1 | Over 12 |
| 1 | 335 | 1.0 to 1.6 | 4.3 and 5.0 |
| 3 | 315 | 1.3 to 1.9 | 5.6 |

**Cause.** Not found. It may be the growth that `review_places_time_grows.py` shows, but that does not say why the laptop is slowest. Nine runs shared the computer.

**Test.** None.

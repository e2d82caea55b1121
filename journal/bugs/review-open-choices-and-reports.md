# Faults in choices, settling and reports

This list had seven faults. Six are fixed, and each has its story in the file of its bug: user-4, revert-2, editor-12 and service-13.

| Still open | Cause | Test |
| --- | --- | --- |
| The time of `places` is reverts times later history (scale-1) | Nothing is kept between calls. | `review_places_time_grows.py` |

With `TANGLES=20000`, four tests of `restoring::` failed at 1354767 that pass at their usual size: those of formed words, of readings, of outcomes, and of outcomes after later edits.
Their stories have not been reduced.

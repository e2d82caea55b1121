# scale-1: `places` killed a peer with many standing reverts

**Cause.** It held the findings of all standing reverts at once, and each had a cell for every character written in its lines since.

**Fix.** It holds one revert's findings at a time. A window leaves out hidden text that was written with the revert in view, and idle soft spaces, and so does the search for formed words.
A report is given up when its caller has gone. With 180 reverts the peer now takes 62 MiB.

**Left.** Time is still reverts times the later *fragments* in their lines, which are passed but not read, plus the checks at a distance, which end 50,000 operations after each revert. Nothing is cached between calls.

**Tests.** `reporting::an_old_revert_reads_no_text_that_came_and_went_after_it` and `scale_places_kills_peer.py`.

**Second try.** The script passes on a release build. The time is open: `review_places_time_grows.py`. Leaving text out of windows made a report panic:
see [review-report-panics.md](review-report-panics.md).

**Profile.** After 25, 50, 100 and 200 reverts in 4,000 characters, `places` took 0.3, 0.6, 1.6 and 5.6 s, off the event loop. No function had over 8% of that, so only reports
that are kept and brought up to date would end the growth. They were not built.

**Third try.** The reverts of one call now share what they find out about operations and their ancestors. With 100 reverts that took it from 2.5 s to 1.9 s, and 400 still take 22 s. Two thirds of that is four passes over
the later hidden fragments for each revert: its window, the search for formed words, the bridges between passages, and whether anyone came near. An index of fragments by when they lived could skip them,
but the search's tokens and the idle soft spaces count on meeting them. It was not built.

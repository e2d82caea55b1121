# check-5: reports on a mended copy walked the whole history

**Cause.** "Did A see B" ends early at a change that had seen all before it. A run's opening has no parents, so where openings arrive ahead of their edits, no change had.

**Fix.** The graph counts the heads that are bare openings, and notes for each segment whether all other heads were. That ends the walk for any B that has parents, and tells which chains raced.
A segment is no larger, and nothing stored changes.

**Left.** Across a real partition the walk still goes back to where the sides parted. It is counted, so it leaves the event loop.

**Tests.** `reporting::reports_cost_the_same_if_all_openings_arrive_first` and `check_mended_copy_scans_history.py`.

**Second try.** Only its script was run again, on a release build. It passes.

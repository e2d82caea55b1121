# A saved edit was withdrawn for its stranded first copy

Fixed, but for the case at the end. A tester of the core found it. Release 099a588 had it too.

**How it showed.** A keyed quote got 202 on a server that was cut off. On the healthy side a lawyer deleted that sentence and wrote the quoted words elsewhere. The retry changed those, and was saved.
At the heal it was withdrawn, and the first copy's `60` stood alone where the sentence had been.

**Cause.** Copies were taken to be interchangeable. In one named run their times are equal, so the lesser name stood.

**Fix.** A copy yields if it edits a place that another copy's writer had seen deleted, reverted or undone, and that the other copy does not edit. That ranks before being built on, since a correction
is written again on the copy that stands. Of equals in one run, the later in Lamport time stands. Both hold only for runs of rules 3, so stored pairs stay as they were resolved.

Lamport time alone would not do: typing on the cut-off side makes the stranded copy the later one.

**Tests.** `retried::a_retry_that_found_its_quote_elsewhere_stands` (48 stories), `of_copies_in_one_run_the_one_that_had_seen_more_stands`, `replica_saved_retry_yields_to_stranded_copy.py`.

**Still open, in `retried::open`.** No change says whether it was saved. If a quote lands elsewhere while its first place still stands, and the cut-off side was the busier or corrected its copy, the stranded copy stands.

**Cost.** For copies at different places, a pass over what only one of them had seen. No format changes.

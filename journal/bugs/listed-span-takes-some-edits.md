# A run's listed `first` and `last` took only some of its edits

- **Found by** a tester of the core.
- **Showed:** an agent sent three edits with one `base`. The span that its run listed took back one of them, if the agent had written on since, or if the peer lacked the others. The reply was 200, with an empty report.
- **Cause:** such edits do not build on each other, so two changes cannot name them. The pair meant "all" only while `last` was still the run's last.
- **Fix:** the listed `first` of such a run is its opening's name, with a count and a digest of the run's operations in place of 24 bytes of its hash. A peer takes exactly those, or answers `missing_changes`. As a version, it is still the opening.

| Option, judged from the code | Against |
| --- | --- |
| The pair means all edits up to the place of `last`, once the peer has all saved work | Takes edits that were sent after the listing with the same base. Refuses in every state that stops a revert by clause. |
| The peer writes a change that joins the edits, and lists that | Doubles such a run's changes. Nobody writes it after a partition, or in stored runs. |
| `first` lists every loose end | 2,000 edits make 50 KB |
| A suffix on `first` | It would no longer be a version, or parse in earlier releases |

- **Tests:** `tests::spans::a_listed_span_*` and `a_replica_takes_a_listed_span_*` in the engine, and `a_listed_span_waits_for_all_the_edits_that_named_one_base`.
- **Cost:** two new refusals, both 409 `missing_changes`. A peer finds the listed edits as the first that reached it, so it refuses if a later edit of the run overtook one of them on the way. And a peer of an earlier release refuses such a span.
- **The tester of this fix** found that such a `first` ignored the span's `last`, and so took later edits too. With any other `last` than the listed one it now means the run's start (`a_span_from_a_listed_first_ends_at_the_last_that_is_given`).
- **Left:** a run that an earlier release began is listed as it was, since stored replies must not change. It cannot go on, but a peer that has lacked its edits since before the upgrade still takes a part.

# load-10: a drain never ended

**How it showed.** Seed 44446. A draining server went on asking a laptop for a document that it had dropped.

**Cause.** It may take a laptop's changes only as a home, so it ignored each answer, and its empty copy kept it from leaving.

**Fix.** Such an answer ends the pull, and an empty copy does not count against leaving.

**Test.** `membership::an_empty_copy_does_not_keep_a_drain_from_ending`. The seed passes at 099a588 with the first change, which
has no story of its own.

**Cost.** None.

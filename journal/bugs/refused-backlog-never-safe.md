# Never Safe after a laptop's backlog had been taken

**Found by** simulator seed 6100006289.

**Cause.** A server that refuses a laptop's changes remembers the laptop's version, and stops worrying once it holds that. A long backlog is refused before its last slice, which has the version. If another server then took the work and passed it on, the first had no reason to pull again, and reported `refused` until the link closed.

**Fix.** Equal digests end the refusals in the documents that they cover.

**Test.** `a_backlog_that_one_server_refused_midway_is_no_worry_once_another_has_taken_it`.

# Format level 2 and edit rules 6 meant two things

- **Found by** the engineer who planned the release, by comparing f89a2b2c with 0.7.0.
- **How it showed.** Both said level 2 and rules 6. A cluster of f89a2b2c is at level 2 already, so its first upgraded server would at once have opened lanes, placed documents otherwise, and written packs that the way back cannot read.
  A Word clause that f89a2b2c had moved into another list would have got its old number back, since 0.7.0 looked for a flag that f89a2b2c neither writes nor accepts.
- **Cause.** 0.7.0 was written while f89a2b2c counted as unreleased.
- **Fix.** All that came after f89a2b2c waits for level 3, and the edit rules are 7. A run of rules 6 or later relists, as in f89a2b2c. At level 1, where 492499d6 may read the run, 64 is added to its number to say that it does not. Both old releases take that for rules that they do not know, which is what they must do anyway.
- **Not covered.** A server of f89a2b2c that is held at level 1 takes such a run for one that relists. It differs from 492499d6 in the same way.
- **Tests.** `tests/released` has folders and a backup of f89a2b2c, and `a_clause_that_was_moved_into_another_list_keeps_its_number`. CI runs each script of a mixed cluster against both releases.
- **Cost.** Runs that are open during the upgrade get `run_closed`. CI builds one more release.

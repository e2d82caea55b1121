# A sweep asked about work that it had already taken

**Found by** simulator seed 6100006316, once the judge of `unsure` was strict.

**Cause.** A copy that lacks the version which the sweep saw cannot tell what was in it, and called every run unsure. That is right if the version is lost, but not if a holder that has it is only out of reach.

**Fix.** Such a copy asks nothing until every holder has answered. Its document already carries the error that says to resume.

**Test.** Only the simulator's judge: no story gets a sweep's record to a peer without the document's changes.

# engine-16: choices stalled every replica

**Cause.** For each `original`, at each change of level, `outvoter` read all the run's choices, and all again for each revert.

**Fix.** It jumps from one reviewer's change to the next, and reads only the choices of those that raced. A choice whose revert does not stand is not asked at all.

**Left.** Two reviewers who race on thousands of passages are still compared choice by choice.

**Tests.** `reporting::a_choice_is_not_compared_with_each_earlier_choice` and `engine_choices_stall_replicas.py`.

**Second try.** Only its script was run again, on a release build. It passes.

# operate-8: two false answers after the upgrade

**Showed.** `share --history` gave ab9a881's last list as the first, and its keyed sweep, sent again, got `key_reused`.

**Cause.** The first is operate-6. For the second, 099a588 added `reason` and `previewed` to the key's content.

**Fix.** As operate-6. A sweep whose key is taken is tried with the earlier content. That record holds no scope, so the scope is the time
at which it was made, as it was then, and the sweep has its first name.

**Tests.** `the_lists_of_the_first_release_are_its_history_and_the_last_stands`, and `operate_upgrade_changes_answers.py`.

**Costs.** None.

**Second try.** The script passed three times. No fresh input was tried.

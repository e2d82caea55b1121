# A keyed settlement of ab9a881 got `key_reused` after the upgrade

Found by a tester of the operator's tools, at 223dd08.

**Cause.** 099a588 added `whole_spot` to the key's content.

**Fix.** A key that is taken is tried with the earlier content, as for sweeps. The first try then answered 503, since such a settlement has no report to take `outvoted` from.

**Test.** `operate_upgrade_forgets_settle_key.py`.

# operate-14: a clock at 1970 cuts a server off

**How it showed.** It refused every link, and logged a hint at a wrong key.

**Cause.** The certificates are valid from 1975, the library's default.

**Fix.** Links check certificates as of a fixed day. An earlier start date would not have covered laptops' credentials that exist already.

**Test.** `operate_clock_at_1970_splits_cluster.py`.

# A clock that was over 30 days slow saved a late grant

- **Found by** a tester, on three real servers.
- **Showed:** an ousted owner's grant stood if its cut-off server had restarted with a clock 31 days slow, and was undone at 29.
- **Cause:** servers look back 30 days for late entries, and picked them by the times that they bear.
- **Fix:** they also pick those whose new dates are that recent.
- **Test:** `a_clock_that_is_forty_days_slow_saves_no_late_grant`

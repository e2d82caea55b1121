# A clause that begins like a month loses its number

- **Found by** the tester, in the fix that keeps dates from being renumbered. It was never released.
- **Showed:** a last clause `3. March-in Rights` became part of clause 2, so a revert of clause 2 took it back too. Among dates, `1. August Miete` still went out as `2. August`.
- **Cause:** only a list that went on below could save a number, and a month that is also a first name was never a date.
- **Fix:** lines that look like dates are judged as a row. A title keeps its number if it carries on the list above, or stands alone in a list of ones. A name is a date beside other dates.
- **Tests:** `a_date_is_no_clause`, `clause_titled_like_a_month_joins_the_one_above.py`, `report_dates_before_a_noun_are_renumbered.py`
- **Left:** a list whose items are only `1. January`, `2. February` and so on, with no other word, has no clauses.

# `$500<sup>1</sup>` went out as `$5001`

- **Found by** the tester of the clients.
- **Cause.** The tags were dropped, and had no format.
- **Fix.** `<sup>` and `<sub>` raise and lower their words.
- **Test.** `word_export_joins_raised_digits.py`.

# K7: two racing spellings were joined, as `4590`

- **Found by** the judge of drafting.
- **Cause.** A replacement had no soft space where imported text followed it.
- **Fix.** It has one, and `45 90` is marked `merged`. Other races can still form a word.
- **Test.** `retract-traffic/tests/stories.txt` and `tests/drafting/cases.toml`.

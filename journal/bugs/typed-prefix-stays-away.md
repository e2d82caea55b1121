# Letters that were added to a word stay away after two reverts

Open. It breaks R7.

**How it shows.** Someone types `non-` before `receipt`, and later overwrites the word in the same run. An agent overwrites the result. The first overwrite is taken back by its span, and then
the agent. The text reads `receipt`, and the report lists `non-` as not restored, though nobody who deleted it stands. The black-box checker saw this in seeds 3, 6 and 7303 at fa1e3b8, also with `un` and a plural `s`.
Test: `promise_typed_prefix_stays_away.py`.

**Cause.** Not traced.

**Tried.** Nothing.

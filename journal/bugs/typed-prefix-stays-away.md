# Letters that were added to a word stay away after two reverts

Fixed. It broke R7.

**How it showed.** Someone types `non-` before `receipt`, and later overwrites the word in the same run. An agent overwrites the result. The first overwrite is taken back by its span, and then
the agent. The text read `receipt`, and the report listed `non-` as not restored, though nobody who deleted it stood. The black-box checker saw this in seeds 3, 6 and 7303 at fa1e3b8, also with `un` and a plural `s`.

**Cause.** The agent's claim covered only the original as the whole run had found it. So the first revert showed `non-` alone. It looks as if that revert's repair then hid it as a formed word, and outlasted the agent; that step was not traced.

**Fix.** A hold also covers what the run wrote and then wrote over (`Part::is_rewritten`). It returns with the rest when the holder is taken back.

**Test.** `promise_typed_prefix_stays_away.py`, and a story in `retract-traffic/tests/stories.txt`. The checker's seeds were not run again.

# operator-5: a few dozen restores stalled `places` and undos

The tester of the operator's tools drafted and restored a short contract 60 times, and `places` took 7 s. e710879b, whose restores
were edits, answered at once.

A restore cancels every step since its version, so n restores of one version write n²/2 levels. `History::level_among` read them all
to find one target's past level, and a report asked for that at every character. It now asks only about the steps that would raise the
level, and a lens keeps the answer. `deciders_of` gives each operation once, and stops where its caller does.

In the engine, `places` takes 0.4 s after 100 restores and 1.4 s after 200. What is left grows as it does for reverts (scale-1).

Tests: `tests/bugs/review_restores_stall_places.py`, and `a_past_level_is_found_without…` in `retract-text/src/tests/work.rs`. No cost is known.

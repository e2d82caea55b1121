# After `original`, an earlier run's revert drops a word that a correction holds

Open, and caused by 9963079a. Found by a tester of that fix.

**How it shows.** An agent changes `thirty days` to `sixty working days`, and Kim corrects `working` to `business`. Lee replaces the phrase, Eve edits Lee's words, and a reviewer takes Lee back with `original`.
A revert or a Ctrl-Z of the agent's run then gives `Pay within business days`. Without the choice, or before that fix, it gives `sixty business days`. The gap is marked after a revert, and not after a Ctrl-Z.

**Likely cause,** from reading `review/returning.rs`. The choice keeps the agent's words only while the agent's edit is in effect, so they lapse although Kim's correction holds them. That hold also keeps `thirty` away.

**No fix was tried.** It was found as the last changes closed. The fix that caused it stays: without it, every run's words in a restored sentence outlast that run's revert, which fails a documented run of `random_faults`. This bug needs a correction in those words as well.

**Test.** `review_original_then_revert_drops_a_held_word.py`, marked as open.

# The repairs of formed words stall the peer

A fault of [the fix of revert-1](revert-1-formed-words.md), found before it was released.

**How it showed.** A revert with 40,000 contested places held the event loop for 5 s, which failed `service_sweep_reports_on_the_loop.py` and the trial
`most_places`. In `random_faults`, peers fell seconds behind without any fault, and lost `in_touch`.

**Causes.** Repairs were planned on the event loop, and `Patience` hardly counted them. And in text without blanks, a place was 256 characters with all
their hidden text, read twice for each of some hundred changes. A profile of the peers had nine tenths of their time there.

**Fix.** Each seam counts as work, and a revert or a sweep whose planning outlasts a glance is planned on a copy. Text without blanks or joining letters has no
words to repair, and is skipped. At first, a place with too many slots and edits was skipped too, and an undo or a Ctrl-Z looked at 4,000 seams at most.
Both bounds went once all slow planning was on a copy (`a_revert_repairs_a_place_however_much_has_been_typed_there`).

**Undos and Ctrl-Z.** These, and a revert or a sweep that lifts an author's own reverts, are now tried within a glance too, and made on a copy if that runs out. The trial undos that decide what to lift
write no repairs. With 3,000 tangled places they had held the loop for 0.2 to 0.6 s, against 0.06 s for applying the change: `review_undos_on_the_loop.py`.

**Cost.** A small revert is planned twice.

**Tests.** That script and that trial, and the three runs of `random_faults` in docs/fault-testing.md.

Trying an undo of 17,000 runs first took 0.6 s on the loop, even one that was then refused, since supposing cannot be given up: `service_undo_of_many_runs_is_quadratic.py` caught it.
Its edits are now counted beforehand.

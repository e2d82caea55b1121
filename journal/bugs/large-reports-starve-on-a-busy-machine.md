# A report of thousands of places can take over a minute on a busy machine

Open. It fails the black-box checker's R11.

**How it shows.** With 32 cores at a load of 100 to 230, a revert with 2,000 contested places, or its report, got no answer in 60 s in several runs. Keystrokes on the same peers took under 0.15 s meanwhile.
`many_reads_at_once` of `tests/limits` also ran out of its 240 s once, under `nice`.

**Cause.** Not measured. Such work runs at a lower priority than the event loop, so other programs probably take its core.

**Tried.** Nothing. There is no test, since it would time speed.

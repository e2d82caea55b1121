# A sweep after a large undo stalled the peer

Found by the fixer of crashes and stalls. e710879b has it too.

**Showed.** An author's 15,000 runs were taken back, that was undone, and a sweep of the author followed. The peer's loop stood for 43 s.

**Cause.** For each run, the sweep read each undo that named it, and reading an undo takes time for each of its runs.

**Fix.** A sweep judges each step once. With 4,000 runs the loop is held for 0.07 s, against 2.1 s on e710879b (one run each, on a busy machine).

**Tests.** The trial `an_authors_many_runs`, which `.ci/run limits` runs. The default checks leave it out.

**Cost.** One entry in a map for each step.

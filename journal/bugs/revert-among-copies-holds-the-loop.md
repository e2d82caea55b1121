# One revert among thousands of doubled edits held the event loop

Fixed. A tester of the core found it.

**How it showed.** A job of 3,000 keyed edits ran on a server that was cut off, was taken back there, and ran again on a healthy one. At the heal a server answered nothing for 15 s.

**Cause.** The revert makes the other copy of every edit stand, all in one turn, and two things took a walk over the history for each edit: asking whether the revert had seen that copy
withdrawn, and finding what lies beyond the parents of the new decision.

**Fix.** One walk answers the first for all copies. The second only tells forks apart, and is left out where no run has forked. The changes written are the same.

**Tests.** `retried::a_revert_among_many_copies_costs_in_proportion_to_them` counts steps. `scale_revert_among_copies_holds_the_loop.py`.

**Left.** In a document with a forked run, as when both tries use one named run, each decision still takes its walk.

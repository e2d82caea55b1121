# An undo and `places` took exponential time

**How it showed.** A tester of reverts changed two digits of one figure in turn, restored the first version and undid that. The report took 7 s after 40 changes, and
twice as long for every two more.

**Cause.** Each change inherits the covers of the two before it. `Lens::acts` followed every line of heirs to see whether one is in effect, and so counted Fibonacci's numbers.

**Fix.** A lens remembers its answer for each cover that it passes.

**Test.** `an_undo_follows_each_heir_of_a_cover_once` counts the steps after 20 and 40 changes, and plays 200.

**Cost.** One small table for a lens that meets such covers.

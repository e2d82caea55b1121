# Retyped letters kept their claims

**Found by** the judge of drafting, in generated stories.

**It showed** as a colleague's change, or a reverted word, that stayed because someone had erased part of that word and typed it again.

**Cause.** The mend withdrew the keys, but judged the word anew, and took what had happened between the keys for a change of its own.

**Fix.** The keys are withdrawn with all that they claimed and released. [rows-read-as-typed.md](../rows-read-as-typed.md) has this and the smaller faults of rows, cuts and holds.

**Test.** `retyp*` and `a-word-is-mended-*`, in `crates/retract-traffic/tests/stories/passing`.

# Retyped letters raced an overwrite

**Found by** the judge of drafting, in generated stories.

**It showed** as `solveloan`, after one lawyer erased and retyped the end of her own `resolve` while an agent replaced it.

**Cause.** Only a word that another run had touched was mended.

**Fix.** The key that finishes the old spelling gives the old letters back (`rules/retyping.rs`).

**Test.** `B-retyped-letters-*` and `mending-ones-own-word-*`, in `crates/retract-traffic/tests/stories/passing`.

**Cost.** A letter that is off the fastest path reads back to the start of its word. Such a mend is one more operation. [passing-claims.md](../passing-claims.md) has the options.

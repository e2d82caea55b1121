# A run's own later key kept an original away

**Found by** the judge of drafting, in generated stories.

**It showed** as a missing `date`, after only the edit that wrote four words for it was taken back, and the run had changed one of them.

**Cause.** The repair that finished the changed word ousted the original, however long its replacement was.

**Fix.** It does so only for up to three words.

**Test.** `B-own-later-key-*`, in `crates/retract-traffic/tests/stories/passing`.

**Cost.** None outside that repair. [passing-claims.md](../passing-claims.md) has the options.

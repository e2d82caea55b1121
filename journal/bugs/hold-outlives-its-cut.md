# A hold outlived the cut that it rested on

**Found by** the judge of drafting, in generated stories.

**It showed** as a word that stayed away after a reviewer took back an agent's cut, but not the words that it then streamed.

**Cause.** A hold needed the deletions of third runs only.

**Fix.** It needs its own run's earlier splice too.

**Test.** `B-lost-word-hold-*`, in `crates/retract-traffic/tests/stories/passing`.

**Cost.** One more link in such a hold. [passing-claims.md](../passing-claims.md) has the options.

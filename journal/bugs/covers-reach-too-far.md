# Covers reached too far

**Found by** the judge of drafting, in generated stories.

**It showed** as `$90,980` that came back as `80`, and words and a paragraph that stayed away.

**Cause.** A hold inherited the covers under a separate cut. A cut with a line end counted as the edge of its sentence, although it had joined two. A word that was put among the slots of a deleted paragraph counted as part of it.

**Fix.** A site leaves out what lies under its separate cuts. Such a cut needs both its neighbours deleted. Only the words that a paragraph had strike it.

**Test.** `B-inherited-cover-*`, `B-separate-cuts-*` and `B-struck-line-*`, in `crates/retract-traffic/tests/stories/passing`.

**Cost.** One more pass over the parts of a site. [passing-claims.md](../passing-claims.md) has the options.

# A claim on a half-typed word outlived its key

**Found by** the judge of drafting, in generated stories.

**It showed** as a Ctrl-Z that did nothing, a lost word, and the words `fform` and `expe`.

**Cause.** The key that parts two words ended their claim only if its row had never cut or typed a stray blank. An edit also claimed again a value that it had not changed, and a passing claim took the place of a lasting one. A repair took the half word for a written one.

**Fix.** Each of those, in `rules/rows.rs`, `value.rs` and `review/repairs/lives.rs`.

**Test.** Both `A-` stories on claims, `B-passing-claim-*`, `B-lost-word-claim-*`, `B-hold-keeps-*`, `B-half-of-a-word-*` and `a-half-*`, in `crates/retract-traffic/tests/stories/passing`.

**Cost.** A row that has cut reads up to 96 slots on each side. [passing-claims.md](../passing-claims.md) has the options.

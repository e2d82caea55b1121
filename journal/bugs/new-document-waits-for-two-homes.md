# A new document waited for two homes

Fixed. Found by the lead, through CI: the planted bug `same-machine-counts` was missed.

**How it showed.** With the bug planted, its story still saved nothing, so a second thing held the save back. On an unplanted build, a server that is no home of a new
document answered `saved: false` while one home on another machine was in reach. docs/replication.md promises that one is enough.

**Cause.** Two places knew an import by its two operations. Since 7cc9e710 every document that a token makes has a third, which names the token. The other place
lets a fresh import leave memory early under pressure, so bulk imports also stayed in memory for two seconds and not 0.4.

**Wrong guess.** That a change of timing had made the first 300 seeds miss the planted bug, and that it needed a story. It had one.

**Fix.** `Loaded::is_only_its_import` counts the naming attribute, and both places ask it. Raising the 2 to 3 would have let an older import with one edit pass for an import.

**Test.** `one_home_saves_a_new_document_although_the_server_that_took_it_is_none` in `retract-sim`, seen to fail first, and the planted bug. The early leaving has no test of its own.

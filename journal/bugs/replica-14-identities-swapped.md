# replica-14 and load-11: a newcomer took a running peer's identity

**How it showed.** A second laptop of one owner and `machine` swapped IDs with the first. In seed 54089 at 099a588, an empty peer at a moved
server's old address was restarted, and the server with the data stopped as its twin.

**Cause.** Whether a new folder had seen whom it replaces was decided before the roster was merged, so it could stay undecided for its whole
first run. And that was not stored, so a restart took a guessed ID for settled.

**Fix.** It is decided after the merge, or when a heartbeat shows the same roster. `Roster::is_guess` is stored.

**Test.** `identity::a_second_laptop_with_the_same_owner_and_machine_is_the_twin`, `a_guessed_identity_is_still_a_guess_after_a_restart`.
`replica_newcomer_swaps_identity.py` passes. Seed 54089 was not replayed.

**Cost.** One flag in roster format 4.

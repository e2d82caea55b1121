# After one agent's edit on an offline laptop, its backlog was taken whole or not at all

Found by a tester of the core.

**How it showed.** On a slow line that dropped every 8 s, nothing ever arrived. A backlog of over 64 MiB was refused on any line.

**Cause.** Proofs of tokens and seals came only with an answer's last slice. All from the first change that needed one waited in memory until then.

**Fix.** They come with the first slices too. A proved token's changes are taken at once, and those that wait for a seal when the sealed change arrives.

**Test.** `a_long_backlog_is_taken_after_a_change_that_needs_a_proof_or_a_seal`.

**Cost.** A long answer from a laptop carries its evidence up to three times.

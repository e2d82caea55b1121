# An edit changed another clause after a change of peer

**Found by** a tester, with `retract mcp`. The same script, widened, showed it for the command, `/mcp` and a second run in Python.

**How it showed.** An agent added a clause, which was saved. Its next edit, to clause 3, went to a peer without that, and changed Notice in place of Fees.

**Cause.** The call did not wait for the agent's own saved writes.

**Fix.** Every client sends them as `after`. See [own-writes.md](../own-writes.md).

**Tests.** `client_names_a_clause_on_a_stale_peer.py`, `a_handle_comes_after_all_its_saved_writes_whichever_was_the_last`,
`a_command_says_that_its_last_write_is_gone_after_a_restore_and_goes_on`, and one in TypeScript's `retries.test.ts`.

**Cost.** About 70 bytes in a write's request and reply. A command reads one small file, and writes it after a write.

# known-15: the Rust client, the commands and MCP stayed with a peer that could not save

This is the clients' side.

**Cause.** The Rust transport took a 202 for the end of a call, and a live session left only on silence. A hung disk held every client until the peer gave up.

**Fix.** After an unsaved reply, the transport sends the write to a replica whose health is `ready`. After a short `wait_ms` it does so only if the first peer says that it is
not ready. A session with nothing saved for 2 s does the same. `retract edit` takes its base from the peer that opened its run. The limit of known-14 covers a hung disk.

**Tests.** `a_session_and_a_command_leave_a_server_that_cannot_save`, the "unsaved" case of `clients/retries.json`, `known_cut_off_server.py`.

**Cost.** An unsaved write returns up to 1.5 s later where no other replica answers.

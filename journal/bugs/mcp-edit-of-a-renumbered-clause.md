# MCP dropped an edit of another clause as a repeat

- **Found by** the tester of the clients.
- **Showed:** an agent edited clause 3, a new clause gave that number to another, and the agent read again and made the same edit there. It got `changed: true` and `repeated: true`, and no edit. So did a second move by numbers.
- **Cause:** a call without a key gets one from its arguments, less its `version`. A clause's number means something only at a version.
- **Fix:** a receipt says whether the request's `base` holds the write (`in_base`). If so, and the name now has another title or a renumbering move gave it away, the call is a new one. Putting `version` into the key would have doubled an edit that an agent retries after another read.
- **Test:** `mcp_edit_of_a_renumbered_clause_is_dropped.py`
- **Cost:** a new optional field, and two reads for such a repeat.
- **Not done:** two clauses of one title count as one, and so does a repeated `add_clause`. A peer of 0.5.0 sends no `in_base`. Those calls get the note that says to pass a new key.

# MCP dropped an edit of another clause as a repeat

- **Found by** the tester of the clients.
- **Showed:** an agent edited clause 3, a new clause gave that number to another, and the agent read again and made the same edit there. It got `changed: true` and `repeated: true`, and no edit. So did a second move by numbers.
- **Cause:** a call without a key gets one from its arguments, less its `version`. A clause's number means something only at a version.
- **Fix:** a receipt says whether the request's `base` holds the write (`in_base`). If so, and each clause of the call is still there under another name, or its own renumbering move gave the number away, the call is a new one. Putting `version` into the key would have doubled an edit that an agent retries after another read.
- **Test:** `mcp_edit_of_a_renumbered_clause_is_dropped.py`
- **What the first fix broke:** the tester of the fixes found that a new title counted as another clause, which doubled an edit, and that a move by titles was made again over a reviewer's revert. Both were worse than the bug. Now any doubt means a repeat. Tests: `mcp_repeat_doubles_after_a_colleagues_word.py` and `mcp_repeated_move_overturns_a_revert.py`. A second tester doubled an edit by passing the old title to a sub-clause, so both clauses must now be there at both versions: `mcp_repeat_doubles_after_a_title_moves.py`.
- **Cost:** a new optional field, and up to four reads an edit for such a repeat.
- **Not done:** a call still counts as a repeat if its clause's title stands twice or has changed too, if the clause is newer than the first call, if only some of its numbers have passed on, or if it is an `add_clause`. A peer of 0.5.0 sends no `in_base`. Those calls get the note that says to pass a new key.

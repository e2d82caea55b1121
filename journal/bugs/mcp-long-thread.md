# MCP gave a long thread in one reply

- **Found by** the fixer of the limits.
- **Showed:** `list_comments` put every reply of a thread on one page, up to 16 MiB.
- **Cause:** pages are cut between entries, and a thread was one entry.
- **Fix:** a thread goes on in further entries, which are `continued`.
- **Test:** `test_a_long_thread_comes_in_pages` in `tests/test_mcp.py`
- **Cost:** nothing.

# MCP batches ended a peer

- **Found by** the tester of the fixes to files and clients.
- **Showed:** 24 batches of 1,000 `tools/list` took over 2 GiB.
- **Cause:** all replies were kept until the last.
- **Fix:** each is sent before the next is made.
- **Test:** `mcp_batches_kill_a_peer.py`

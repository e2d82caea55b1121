# MCP gave a cut-off peer's old text without a word

**Found by** a tester of the clients.

**How it showed.** The agent's peer was cut off. `read` gave the text without a saved edit and a saved revert, for as long as the cut lasted.

**Cause.** The commands and the editor pass on `replicas[].in_touch`. MCP dropped it.

**Fix.** Each result on that document, a failure too, has `out_of_touch`, with the commands' words.

**Test.** `user_mcp_hides_that_peer_is_cut_off.py`.

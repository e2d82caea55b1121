# user-14: `retract mcp` never answered a line that it could not parse

**Cause.** The MCP library drops such a line on purpose, and answers a malformed request without its ID.

**Fix.** `mcp/stdio.rs` reads each line first. One that is not JSON, not a request or too long gets JSON-RPC's error, with the ID if a reader that decodes nothing else reaches it.

**Tests.** `a_line_that_cannot_be_read_is_answered_with_its_id`, `user_mcp_never_answers.py`.

**Cost.** Each line is parsed twice.

**Second try.** A batch, a bare number, an empty object, a null or fractional ID, a byte-order mark and 300 levels of nesting. Each got an answer.

# Clients misread a gateway and `NO_PROXY`, and `retract mcp` gave up

Found by the testers of the live socket (live-6, live-10) and of MCP.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A proxy's JSON read as an empty document in Python and TypeScript | Any object passed for a reply | It must have the first two fields of one of the API's replies. That table is generated from the spec. | `live_proxys_json_is_taken_for_a_reply.py`, `clients/retries.json` |
| A gateway's 401 in JSON ended a call in all three | Any `code` passed | With 401, 403 or 404, only a peer's own code does | `clients/retries.json` |
| One `NO_PROXY` spared some clients only | Each left it to another library | One rule, written in each language | `clients/no_proxy.json`, `live_no_proxy_differs_by_client.py` |
| An MCP batch got no answer | The library has none | It is taken apart and its replies are gathered, also on `/mcp` | `report_mcp_batch_gets_no_reply.py` |
| `retract mcp` ended if no peer answered at its start | It signed in first | It signs in at the first call that can. A token that a peer refuses at the start still ends it. | `report_mcp_exits_before_cluster_is_up.py` |

A header that marks a peer's replies would be surer than their fields, but released peers send none.

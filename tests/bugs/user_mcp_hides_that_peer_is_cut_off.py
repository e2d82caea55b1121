"""MCP reads from a cut-off peer and does not say so: it gives an old text, and no `taken_back`."""

from _cluster import cluster, cut, text
from _peers import call, new, ok, token, wait_for
from _user import Cases, Mcp, quote

P, cases = cluster(3), Cases()
lee = token("Lee")
doc, _ = new(P[0], lee, "1. Fees. Pay in 30 days.\n2. Cap. It is $1,000.\n")
agent = Mcp([P[0]["url"]], token("bot", "agent"))
cases.check(
    "in touch", "no warning", wait_for(lambda: "out_of_touch" not in agent.tool("read", doc), 60, "it always warns")
)
wait_for(lambda: text(P[1], doc), 60, "the document did not spread")
cut(P[:1], P[1:])
wait_for(
    lambda: (
        not any(
            r["in_touch"]
            for r in call(P[0], lee, doc)[1].get("replicas", [{"in_touch": True}])
            if r.get("machine") != "m0"
        )
    ),
    60,
    "the peer never noticed",
)
ok(P[1], lee, doc + "/edits", {"edits": [quote("$1,000", "$9,000")]})
for tool, more in [("read", {}), ("search", {"phrase": "$9,000"}), ("read", {"clause": "7"})]:
    reply = agent.tool(tool, doc, **more)
    cases.check(tool, reply, "out_of_touch" in reply)
cases.end()

"""`retract mcp` never answers a call whose text holds half an emoji, as JavaScript's slice and JSON.stringify produce."""

# needs: time

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
doc = firm.new("Pay within 30 days.\n")
run = mcp.run(doc)
edit = lambda replace: mcp.ask(
    "tools/call",
    {"name": "edit", "arguments": {"doc": doc[6:], "run": run, "edits": [quote("days", replace)]}},
    seconds=20,
)
reply = edit("days \ud83d")
cases.check("any answer within 20 s", reply, reply is not None)
edit("weeks")
cases.check("control", firm.text(doc), "weeks" in firm.text(doc))
cases.end()

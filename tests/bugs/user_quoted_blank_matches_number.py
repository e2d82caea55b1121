"""A quote of a short blank, such as `20__`, matches a bare number elsewhere."""

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
agent = Mcp(firm.urls, firm.agent)
for blank in ["20____", "20__"]:  # The first is the control.
    doc = firm.new(f"Dated 1 May {blank}.\n\n1. Fees. Pay within 20 days.\n")
    run = agent.run(doc)
    agent.tool("read", doc)
    firm.edit(doc, quote(f"May {blank}", "May 2026"), who=firm.lawyer)
    reply = agent.tool("edit", doc, run=run, edits=[quote(blank, "2027")])
    cases.check(blank, (reply.get("error"), firm.text(doc)), "within 20 days" in firm.text(doc))
cases.end()

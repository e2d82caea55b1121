"""MCP refuses a doubtful revert of a clause with advice to use `find`, which a revert does not take."""

from _user import Cases, Firm, Mcp

firm, cases = Firm(), Cases()
PAY = "The Buyer shall pay the price of the goods within thirty days of the invoice."
OTHER = "The Buyer must settle the price of the goods promptly upon each invoice."
SALE = "1. Sale\n1.1 The Seller shall ship all goods at its own risk.\n1.2 Audits are free.\n"
LAW = "2. Law\n2.1 Notices must be sent by registered post.\n2.2 Ohio law applies.\n"
OLD = f"{SALE}1.3 {PAY}\n{LAW}"

doc = firm.new(OLD)
mcp = Mcp(firm.urls[:1], firm.agent)
run = firm.edit(doc, {"text": f"{SALE}{LAW}2.3 {OTHER}\n"})["run"]
refusal, preview = (mcp.tool(tool, doc, run=run, clause="2.3") for tool in ["revert", "preview_revert"])
cases.check("revert", refusal, refusal.get("error") == "ambiguous" and "preview_revert" in refusal["next"])
cases.check(
    "its preview", preview, "`changes`" in preview["next"] and "`find`" not in preview["next"] + refusal["next"]
)

changes = preview["selected"]["items"] + [change["id"] for change in preview["related"]["items"]]
cases.check("both sets", changes, changes == refusal["selected"] + refusal["related"])
mcp.tool("revert", doc, run=run, changes=changes)
cases.check("as advised", firm.text(doc), firm.text(doc) == OLD)

reply = mcp.tool("edit", doc, run=mcp.run(doc), edits=[{"find": "goods", "replace": "wares"}])
cases.check("an edit", reply, "`find`" in reply.get("next", ""))
cases.end()

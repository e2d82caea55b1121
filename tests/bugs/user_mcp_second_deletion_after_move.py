"""An agent deletes a sentence, writes it back, moves its clause, and deletes it again. The last call counts as a repeat."""

# open: mcp-repeat-after-move

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TAX = " Tax is extra in all cases."
doc = firm.new(
    f"1. Fees. Buyer shall pay within 30 days.{TAX}\n2. Term. It lasts one year.\n3. Law. Ohio law applies.\n"
)
run = mcp.run(doc)
mcp.tool("edit", doc, run=run, edits=[quote(TAX, "")])
mcp.tool("edit", doc, run=run, edits=[quote("30 days.", "30 days." + TAX)])
mcp.tool("move_clause", doc, run=run, clause="1", after="3")
mcp.tool("edit", doc, run=run, edits=[quote(TAX, "")])
cases.check("the second deletion", firm.text(doc), TAX not in firm.text(doc))
cases.end()

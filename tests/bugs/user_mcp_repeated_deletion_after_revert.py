"""An agent moves a sentence by deleting and writing it. A reviewer takes that back. A repeat of the deletion is then applied."""

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TAX = " Tax is extra in all cases."
TEXT = f"1. Fees. Buyer shall pay within 30 days.{TAX}\n2. Term. It lasts one year.\n3. Law. Ohio law applies.\n"
for name, second in ("control: a deletion", quote("Ohio", "Utah")), ("a move", quote("applies.", "applies." + TAX)):
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    for edit in quote(TAX, ""), second, quote("one year", "two years"):
        mcp.tool("edit", doc, run=run, edits=[edit])
    firm.revert(doc, run, clause="1")
    before = firm.text(doc)
    reply = mcp.tool("edit", doc, run=run, edits=[quote(TAX, "")])
    cases.check(name, (reply.get("repeated"), firm.text(doc)), TAX in before and firm.text(doc) == before)
cases.end()

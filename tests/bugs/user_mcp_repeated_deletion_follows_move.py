"""An agent deletes a sentence and writes it elsewhere. A repeat of the deletion then deletes it from its new place."""

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TAX = " Tax is extra in all cases."
TEXT = f"1. Fees. Buyer shall pay within 30 days.{TAX}\n2. Term. It lasts one year.\n3. Law. Ohio law applies.\n"


def trial(name, second, copies):
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    for edit in quote(TAX, ""), second, quote(TAX, ""):
        reply = mcp.tool("edit", doc, run=run, edits=[edit])
    cases.check(name, (reply.get("repeated"), firm.text(doc)), firm.text(doc).count(TAX) == copies)


trial("control: a repeat after another edit", quote("Ohio", "Utah"), 0)
trial("a repeat after the sentence was written elsewhere", quote("applies.", "applies." + TAX), 1)
cases.end()

"""An agent deletes a sentence, writes it back, moves its clause, and deletes it again. The last call counts as a repeat."""

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TAX = " Tax is extra in all cases."
FEES = f"1. Fees. Buyer shall pay within 30 days.{TAX}\n"


def edit(*quotes):
    return lambda doc, run: mcp.tool("edit", doc, run=run, edits=[quote(*it) for it in quotes])


def move(doc, run):
    mcp.tool("move_clause", doc, run=run, clause="1", after="3")


def move_by_lawyer(doc, _):
    mcp_of_lawyer.tool("move_clause", doc, run=mcp_of_lawyer.run(doc), clause="1", after="3")


def delete_by_lawyer(doc, _):
    mcp_of_lawyer.tool("edit", doc, run=mcp_of_lawyer.run(doc), edits=[quote(TAX, "")])


def revert_law(doc, run):
    firm.revert(doc, run, clause="3")


def trial(name, copies, *steps, last=None):
    doc = firm.new(FEES + "2. Term. It lasts one year.\n3. Law. Ohio law applies.\n")
    run, last = mcp.run(doc), last or delete
    for step in delete, *steps, last:
        reply = step(doc, run)
    cases.check(name, (reply.get("repeated"), firm.text(doc)), firm.text(doc).count(TAX) == copies)


mcp_of_lawyer = Mcp(firm.urls, firm.lawyer)
delete, back = edit((TAX, "")), edit(("30 days.", "30 days." + TAX))
elsewhere, utah = edit(("one year.", "one year." + TAX)), edit(("Ohio", "Utah"))
trial("back, and the clause moves", 0, back, move)
trial("the clause moves, and back", 0, move, back)
trial("back, and a lawyer moves the clause", 0, back, move_by_lawyer)
trial("back, and another edit is reverted", 0, back, utah, revert_law)
trial("back a second time", 1, back, delete, last=back)
trial("back a second time, after the move", 1, back, move, delete, last=back)
trial("elsewhere a second time", 1, elsewhere, delete, last=elsewhere)
trial("a third deletion", 0, back, move, delete, back)
trial("control: a lawyer deleted what was written back", 0, back, utah, delete_by_lawyer, last=back)
trial("control: a repeat of writing back", 1, back, move, last=back)
trial("control: a repeat of writing back, after it went elsewhere", 1, back, delete, elsewhere, last=back)
trial("control: elsewhere, and the clause moves", 1, elsewhere, move)
trial("control: the clause moves, and elsewhere", 1, move, elsewhere)
cases.end()

"""A call with `renumber` changes an amount and a word, and the agent puts the word back. The call then counts as undone although
the amount stands, so its repeat is made anew, and fails in place of giving the first receipt.

The control has no `renumber`.
"""

from _peers import give_up, verdict
from _user import Firm, Mcp, quote

firm = Firm()
mcp = Mcp(firm.urls, firm.agent)


def is_repeat(renumber):
    doc = firm.new("1. Fees. Buyer shall pay within 30 days.\n2. Law. Ohio law applies.\n")
    edit = {"run": mcp.run(doc), "edits": [quote("30", "60"), quote("Ohio", "Utah")], "renumber": renumber}
    mcp.tool("edit", doc, **edit)
    mcp.tool("edit", doc, run=edit["run"], edits=[quote("Utah", "Ohio")])
    reply = mcp.tool("edit", doc, **edit)
    print(renumber, reply, repr(firm.text(doc)))
    return reply.get("repeated")


if not is_repeat(False):
    give_up("the control")
verdict(not is_repeat(True))

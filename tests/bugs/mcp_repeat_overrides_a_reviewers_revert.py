"""One MCP call edits two clauses. The agent reverts one, and a reviewer the other. A repeat of the call then writes both again.

In the control the reviewer reverts both.
"""

from _peers import give_up, verdict
from _user import Firm, Mcp, quote

firm = Firm()
mcp = Mcp(firm.urls, firm.agent)
TEXT = "1. Fees. Buyer shall pay within 30 days.\n2. Term. It lasts one year.\n3. Law. Ohio law applies.\n"


def acts_again(is_own, is_typed):
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    edit = {"run": run, "edits": [quote("30", "60"), quote("Ohio", "Utah")]}
    mcp.tool("edit", doc, **edit)
    mcp.tool("revert", doc, run=run, clause="1") if is_own else firm.revert(doc, run, clause="1")
    firm.edit(doc, quote("Utah", "Ohio"), who=firm.lawyer) if is_typed else firm.revert(doc, run, clause="3")
    if firm.text(doc) != TEXT:
        give_up("the reverts")
    print(is_own, is_typed, "repeated:", mcp.tool("edit", doc, **edit).get("repeated"), repr(firm.text(doc)))
    return "Utah" in firm.text(doc)


if acts_again(False, False) or acts_again(False, True):
    give_up("the control")
verdict(acts_again(True, False) | acts_again(True, True))

"""An agent moves a clause by its title with `renumber`. A reviewer takes those passages back, or a lawyer adds a clause there.
The agent reads and repeats the call, whose names all mean what they did. The move is made again.

In the control there is no `renumber`.
"""

from _peers import give_up, ok
from _user import Cases, Firm, Mcp

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TEXT = "1. Scope. All work.\n\n2. Fees. Pay in 30 days.\n\n3. Term. Notice is 30 days.\n\n4. Law. English.\n"


def take_back(doc, run):
    passages = ok(firm.peer, firm.reviewer, f"{doc}/runs/{run}/passages")["passages"]
    firm.revert(doc, run, passages=[it["id"] for it in passages])
    if firm.text(doc) != TEXT:
        give_up("the revert")


def add(doc, _):
    firm.edit(doc, {"add_clause": {"text": "Audit. Buyer may audit.", "before": "Scope"}}, who=firm.lawyer)


def story(between, renumber):
    doc = firm.new(TEXT)
    move = {"run": mcp.run(doc), "clause": "Law", "before": "Scope", "renumber": renumber}
    mcp.tool("move_clause", doc, version=mcp.tool("read", doc)["version"], **move)
    between(doc, move["run"])
    before = firm.text(doc)
    reply = mcp.tool("move_clause", doc, version=mcp.tool("read", doc)["version"], **move)
    return (reply.get("repeated"), firm.text(doc)), firm.text(doc) == before


if not story(take_back, False)[1]:
    give_up("the control")
cases.check("after a reviewer's revert", *story(take_back, True))
cases.check("after a lawyer's new clause", *story(add, True))
cases.end()

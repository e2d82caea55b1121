"""An agent that sends no key gets `key_reused` when it sends a move again with `renumber`, which it had forgotten."""

from _peers import give_up
from _user import Cases, Firm, Mcp

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls[:1], firm.agent)


def story(is_forgotten):
    doc = firm.new(
        "1. Scope. Supplier delivers.\n\n2. Fees. Buyer pays.\n\n3. Law. It is English.\n\n4. Notices. By post.\n"
    )
    move = {"run": mcp.run(doc), "clause": "Law"}
    if is_forgotten:
        mcp.tool("move_clause", doc, **move, before="Fees")
        mcp.tool("move_clause", doc, **move, after="Fees")
    reply = mcp.tool("move_clause", doc, **move, before="Fees", renumber=True)
    return reply, "2. Law" in firm.text(doc)


if not story(False)[1]:
    give_up("a first move with renumber fails")
cases.check("move, move back, move with renumber", *story(True))
cases.end()

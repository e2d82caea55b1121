"""An agent adds a clause, reverts that clause, and adds it again. If the first call renumbered later clauses, the third is called
a repeat, with `changed: true`, and the clause is not there."""

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TEXT = "1. Fees. Buyer shall pay within 30 days.\n2. Term. It lasts one year.\n3. Law. Ohio law applies.\n"

REMOVALS = {
    "revert": lambda doc, run: mcp.tool("revert", doc, run=run, clause="Audit"),
    "edit": lambda doc, run: mcp.tool(
        "edit", doc, run=run, edits=[quote(next(it for it in firm.text(doc).splitlines(True) if "Audit" in it), "")]
    ),
}

for how, remove in REMOVALS.items():
    for after in ("Law", "Fees"):
        doc = firm.new(TEXT)
        add = {"run": mcp.run(doc), "text": "Audit. Seller may audit.", "after": after}
        mcp.tool("add_clause", doc, **add)
        is_repeat = mcp.tool("add_clause", doc, **add)["repeated"]
        remove(doc, add["run"])
        is_gone = "Audit" not in firm.text(doc)
        reply = mcp.tool("add_clause", doc, **add)
        # In the middle the list now skips a number, and add_clause refuses any such list.
        is_true = "Audit" in firm.text(doc) if after == "Law" else "skips or repeats" in reply.get("message", "")
        cases.check(f"after {after}, removed by {how}", (reply, firm.text(doc)), is_repeat and is_gone and is_true)
cases.end()

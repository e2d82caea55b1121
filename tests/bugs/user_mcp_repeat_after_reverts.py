"""MCP drops a wanted deletion as a repeat, and makes again an edit that a reviewer has taken back. No fault."""

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
TEXT = "1. Term. One year.\n\n2. Fees. Buyer pays in 30 days. Interest is due on late sums.\n\n3. Law. Ohio.\n"


def edit(find, replace):
    return mcp.tool("edit", doc, run=run, edits=[quote(find, replace)])


for name, words, before in (
    ("control: two words", " on late", "is due"),
    ("a sentence", " Interest is due on late sums.", "30 days."),
):
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    edit(words, "")
    edit(before, before + words)
    assert firm.text(doc) == TEXT
    reply = edit(words, "")
    cases.check(
        f"{name} deleted, put back and deleted, repeated={reply.get('repeated')}",
        firm.text(doc),
        words not in firm.text(doc),
    )

for agent_first in False, True:
    doc = firm.new(TEXT)
    run = mcp.run(doc)
    edit("One year", "Ten years")
    edit("30", "60")
    steps = [lambda: firm.revert(doc, run, clause="1"), lambda: mcp.tool("revert", doc, run=run, clause="1")]
    [step() for step in (steps[::-1] if agent_first else steps)]
    edit("One year", "Ten years")
    cases.check(
        f"a repeat after both reverted, agent_first={agent_first}", firm.text(doc), "One year" in firm.text(doc)
    )
cases.end()

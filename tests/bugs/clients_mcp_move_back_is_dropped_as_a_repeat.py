"""In one run an agent moves a clause down and back, edits it, and moves it down and back again. The last move is taken for a
repeat of the second, so the clause stays down, although the run itself had undone that move.

`--control` leaves the edit out."""

# open: clients-mcp-move-back-is-dropped-as-a-repeat

import sys

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
doc = firm.new("1. Fees. Pay within 30 days of invoice.\n\n2. Law. English law applies.\n\n3. End. That is all.\n")
mcp = Mcp(firm.urls, firm.agent)
run = mcp.run(doc)
for is_first in (True, False):
    mcp.tool("move_clause", doc, run=run, clause="Fees", after="Law")
    reply = mcp.tool("move_clause", doc, run=run, clause="Fees", before="Law")
    if is_first and "--control" not in sys.argv:
        mcp.tool("edit", doc, run=run, edits=[quote("30 days", "60 working days")])
cases.check("`repeated`, and the text", (reply["repeated"], firm.text(doc)), firm.text(doc).startswith("1. Fees"))
cases.end()

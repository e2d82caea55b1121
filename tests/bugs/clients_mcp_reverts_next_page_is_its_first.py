"""The receipt of the tool `revert` has `next_from` in a long list of what was kept. Passing that as `from` gives the first page
again, with the same `next_from`, so an agent that follows it never ends.

`--control` pages through `preview_revert`."""

# open: clients-mcp-reverts-next-page-is-its-first

import sys

from _user import Cases, Firm, Mcp, give_up, quote

TOOL, ITEMS = "preview_revert" if "--control" in sys.argv else "revert", range(200)
firm, cases = Firm(), Cases()
doc, mcp = firm.new("".join(f"Pay item{n} within 30 days, by post.\n\n" for n in ITEMS)), Mcp(firm.urls, firm.agent)
run = mcp.run(doc)
mcp.tool(
    "edit",
    doc,
    run=run,
    edits=[quote(f"item{n} within 30 days, by post", f"item{n} within 60 days, by fax") for n in ITEMS],
)
firm.edit(doc, *(quote(f"item{n} within 60", f"item{n} within 45") for n in ITEMS), who=firm.lawyer)
first = mcp.tool(TOOL, doc, run=run)["kept"].get("next_from") or give_up("the list has one page")
second = mcp.tool(TOOL, doc, run=run, **{"from": first})["kept"].get("next_from")
cases.check("`next_from` of two pages", (first, second), first != second)
cases.end()

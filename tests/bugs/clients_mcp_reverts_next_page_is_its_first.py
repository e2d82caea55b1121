"""The receipt of the tool `revert` has `next_from` in a long list of what was kept. Passing that as `from` gives the first page
again, with the same `next_from`, so an agent that follows it never ends.

`--control` pages through `preview_revert`."""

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


def follow(tool, name, **arguments):
    """Checks that the pages of one list hold each entry once, and gives the last reply."""
    reply = mcp.tool(tool, doc, **arguments)
    page, reverts = reply[name], {reply.get("revert")}
    items = page["items"] if "next_from" in page else give_up(f"the list of {tool} has one page")
    while "next_from" in page and "warning" not in page and len(items) <= page["total"]:
        reply = mcp.tool(tool, doc, **arguments, **{"from": page["next_from"]})
        page = reply[name]
        items += page["items"]
        reverts.add(reply.get("revert"))
    got = len(items), len(reverts), page.get("warning")
    cases.check(f"the entries, reverts and warning of {tool}", got, got == (page["total"], 1, None))
    return reply


follow(TOOL, "places", run=run)
revert = follow(TOOL, "kept", run=run).get("revert")
if revert:
    undo = mcp.tool("undo_revert", doc, revert=revert)["revert"]
    follow("undo_revert", "kept", revert=undo)
cases.end()

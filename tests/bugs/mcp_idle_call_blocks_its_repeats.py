"""An MCP edit with a `label` that once changed nothing can never be made again in that document.

With `--control` the idle call is left out.
"""

import json
import sys

from _cluster import ADA, edit, servers, text
from _peers import end, need, new, ok, token
from _user import Mcp

P, BOT, wrong = servers(), token("bot", "agent"), []
p, mcp, IDLE = P[0], Mcp([it.url for it in P], BOT), "--control" not in sys.argv


def tool(name, doc, **more):
    result = mcp.ask("tools/call", {"name": name, "arguments": {"doc": doc.split("/")[-1], **more}})["result"]
    print(" ", name, json.dumps(result.get("structuredContent") or result)[:330])
    return result


print("A playbook's only match was taken back and is skipped. A lawyer writes a new one, and the playbook runs again.")
doc = new(p, ADA, "Pay in 30 days.\n\nOther terms follow here.\n\nEND")[0]
rule = {"label": "Terms", "task": "net-45", "edits": [{"find": "30 days", "replace": "45 days", "all": True}]}
ok(p, ADA, doc + "/reverts", {"run": tool("edit", doc, **rule)["structuredContent"]["run"]})
if IDLE:
    tool("edit", doc, **rule)
need(edit(p, ADA, doc, "END", "Deliver in 30 days.")[1].get("saved"), "Ada's edit")
if tool("edit", doc, **rule).get("isError") or "45 days" not in text(p, doc):
    wrong.append(f"the playbook leaves {text(p, doc)!r}")

if IDLE:
    print("A plain retry of a call that changed nothing.")
    doc = new(p, ADA, "Pay in 30 days.")[0]
    same = {"label": "Terms", "edits": [{"find": "30 days", "replace": "30 days"}]}
    if [tool("edit", doc, **same).get("isError") for _ in (1, 2)][1]:
        wrong.append("a plain retry is an error")
end("; ".join(wrong))

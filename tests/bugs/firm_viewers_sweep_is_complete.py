"""A viewer's sweep, and their undo of one, say `complete`, name no document and change nothing.

In the control the role is `edit`.
"""

from _cluster import ADA, edit, servers, text_or_error
from _peers import call, end, need, new, ok, token

p = servers()[0]


def faults(role: str) -> list[str]:
    sender, bot = token(f"vic-{role}"), token(f"bot-{role}", "agent")
    for tok in (sender, bot):
        ok(p, tok, "/me")
    members, sweep = {f"vic-{role}": role, f"bot-{role}": "edit"}, {"author": f"bot-{role}"}
    matter = ok(p, ADA, "/matters", {"name": role, "members": members})["matter"]
    doc = new(p, ADA, "Pay in 30 days.", matter=matter)[0]
    need(edit(p, bot, doc, "30", "45", label="x")[0] == 200, "the edit failed")
    wrong, reply = [], call(p, sender, "/sweeps", sweep)[1]
    if "45" in text_or_error(p, doc, sender):
        if reply.get("complete") or not reply.get("docs"):
            wrong.append(f"the sweep left the work and said {reply}")
        reply = ok(p, ADA, "/sweeps", sweep)
    reply = call(p, sender, f"/sweeps/{reply['sweep']}/undo", {})[1]
    if reply.get("complete") and "30" in text_or_error(p, doc, sender):
        wrong.append(f"the undo restored nothing and said {reply}")
    return wrong


need(not faults("edit"), "the control is wrong")
end("; ".join(faults("view")))

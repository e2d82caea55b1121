"""A previewed revert of a passage leaves what the agent has streamed on, if the agent went to another peer in a cut.

The reviewer's peer takes itself for the agent's, so it asks nobody. With the agent on that peer all along, it gives 409.
"""

# open: live-4

from _known import cluster, cut, give_up, heal, settle, text
from _peers import call, new, ok, token, verdict

peers = a, b, c = cluster(3)
ada, bot = token("ada"), token("bot", "agent")
TEXT = "The Buyer shall pay within 30 days.\n"
AT = TEXT.index("30")


def is_whole(began_on):
    doc, _ = new(a, ada, TEXT)
    run = ok(began_on, bot, doc + "/runs", {"label": "Terms"})

    def stream(peer, after, **splice):
        body = {"run": run["run"], "base": after["version"], "edits": [splice], "wait_ms": 0}
        return ok(peer, bot, doc + "/edits", body)

    first = stream(began_on, run, at=AT, delete=2, insert="nine")
    settle(peers)
    cut([a], [b, c])
    stream(a, first, at=AT + 4, insert="ty working")
    passages = [it["id"] for it in ok(b, ada, f"{doc}/runs/{run['run']}/passages")["passages"]]
    body = {"run": run["run"], "passages": passages}
    preview = ok(b, ada, doc + "/reverts", {**body, "dry_run": True})
    status, reply = call(b, ada, doc + "/reverts", {**body, "previewed": preview["version"], "key": "k"})
    heal()
    settle(peers)
    marks = ok(b, ada, doc + "/places")
    print(status, {k: reply.get(k) for k in ("saved", "unreachable")}, repr(text(b, doc)), len(marks["spots"]), "spots")
    return text(b, doc) == (TEXT if status < 300 else TEXT.replace("30", "ninety working")) or reply.get("unreachable")


if not is_whole(a):
    give_up("the revert was not all or nothing")
verdict(not is_whole(b))

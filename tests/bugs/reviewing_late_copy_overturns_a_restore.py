"""A keyed revert is tried on a cut-off server, and its retry is saved on another. Its sender then restores the version before it.
At the heal the first try takes the run back again, so one key acts twice and a saved restore is lost. The same goes for an undo.

In the control the cut-off server gets no try.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

ADA, BOT = token("ada"), token("bot", "agent")
a, b, c = P = cluster()


def prepare(is_undo, is_retry):
    doc, _ = new(a, ADA, "Pay in 30 days.\n")
    run = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    ok(a, BOT, f"{doc}/runs/{run}/close", {})
    path, body = doc + "/reverts", {"run": run}
    if is_undo:
        path, body = f"{path}/{ok(a, ADA, path, body)['revert']}/undo", {}
    return is_retry, doc, ok(a, ADA, doc), path, {**body, "key": "k"}


stories = [prepare(is_undo, is_retry) for is_retry in (False, True) for is_undo in (False, True)]
settle(P)
cut([a], [b, c])
for is_retry, doc, before, path, body in stories:
    if is_retry:
        call(a, ADA, path, {**body, "wait_ms": 300})
    base = ok(b, ADA, path + "?resent=true", body)["version"]
    reply = ok(b, ADA, doc + "/edits", {"base": base, "edits": [{"restore": before["version"]}]})
    if not reply["saved"] or text(b, doc) != before["text"]:
        give_up("the restore failed")
heal()
settle(P)


def stands(story):
    return all(text(peer, story[1]) == story[2]["text"] for peer in P)


until(lambda: all(map(stands, stories)), 5)
for is_retry, doc, before, path, _ in stories:
    print(path.split("/")[-1], "retried" if is_retry else "control", repr(before["text"]), "->", repr(text(b, doc)))
all(map(stands, stories[:2])) or give_up("the control failed")
verdict(not all(map(stands, stories)))

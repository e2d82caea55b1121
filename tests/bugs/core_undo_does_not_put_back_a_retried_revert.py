"""Kim's keyed revert is tried on a cut-off server and saved on another. Ada cancels it, by taking back Kim or by a restore.
After the heal Ada undoes that. The receipt says `changed`, but Kim's revert does not count again, and the agent's words stay.

In the control the cut-off server gets no try.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

ADA, BOT, KIM = token("ada"), token("bot", "agent"), token("kim")
CLEAN = "Pay in 30 days.\n"
a, b, c = P = cluster()


def begin():
    doc, _ = new(a, ADA, CLEAN)
    run = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "900"}]})["run"]
    ok(a, BOT, f"{doc}/runs/{run}/close", {})
    return doc, {"run": run, "key": "k", "wait_ms": 500}, ok(a, ADA, doc)["version"]


stories = {(is_retried, how): begin() for is_retried in (False, True) for how in ("take-back", "restore")}
settle(P)
cut([a], [b, c])
undos = []
for (is_retried, how), (doc, body, before) in stories.items():
    if is_retried:
        call(a, KIM, doc + "/reverts", body)
    restore = {"base": ok(b, KIM, doc + "/reverts?resent=true", body)["version"], "edits": [{"restore": before}]}
    path, body = ("/edits", restore) if how == "restore" else ("/reverts", {"author": "kim"})
    undos.append(f"{doc}/reverts/{ok(b, ADA, doc + path, body)['revert']}/undo")
heal()
settle(P)
print("changed:", [ok(b, ADA, undo, {})["changed"] for undo in undos])
settle(P)
until(lambda: any(text(b, doc) != CLEAN for doc, *_ in stories.values()), 3)
texts = {story: {text(peer, doc) for peer in P} for story, (doc, *_) in stories.items()}
print(texts)
wrong = {is_retried for (is_retried, _), it in texts.items() if it != {CLEAN}}
if False in wrong:
    give_up("the control")
verdict(wrong)

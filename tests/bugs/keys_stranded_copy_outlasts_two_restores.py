"""A keyed revert is saved, and is also tried on a cut-off peer. Kim restores an earlier version, and after the heal another.
The undo of her first restore then leaves the reverted run in the text. The control leaves the stranded try out.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

BOT, KIM, LEE = token("bot", "agent"), token("kim"), token("lee")
a, b, c = P = cluster()


def edit(who, doc, find, replace):
    return ok(b, who, doc + "/edits", {"edits": [{"find": find, "replace": replace}]})


def restore(doc, earlier):
    return ok(b, KIM, doc + "/edits", {"base": ok(b, KIM, doc)["version"], "edits": [{"restore": earlier["version"]}]})


docs = {twice: new(b, KIM, "Pay in 30 days.\nSend it by post.\nThe law is English.\n")[0] for twice in (False, True)}
edits = {}
for doc in docs.values():
    edits[doc] = [edit(BOT, doc, "30", "60"), edit(LEE, doc, "post", "fax"), edit(KIM, doc, "English", "Swiss")]
    ok(b, KIM, f"{doc}/runs/{edits[doc][2]['run']}/close", {})
settle(P)
cut([a], [b, c])
until(lambda: call(a, "", "/health")[1].get("reason") == "cut_off", 15)
restores = {}
for twice, doc in docs.items():
    revert = {"run": edits[doc][2]["run"], "key": "k"}
    ok(b, KIM, doc + "/reverts", revert)
    if twice and call(a, KIM, doc + "/reverts", revert | {"wait_ms": 0})[0] != 202:
        give_up("the stranded try")
    restores[doc] = restore(doc, edits[doc][0])["revert"]
heal()
for _ in range(2):
    time.sleep(1)
    settle(P)
for doc in docs.values():
    restore(doc, edits[doc][1])
    ok(b, LEE, f"{doc}/reverts/{restores[doc]}/undo", {})
settle(P)
texts = {twice: text(b, doc) for twice, doc in docs.items()}
print(texts)
verdict(texts[True] != texts[False])

"""A cut-off server takes two keyed edits, and a colleague types before each. The client sends them again elsewhere, and
goes on. After the heal the colleague's second word is far from its place, and joined to other text.
"""

# open: word-strays-from-resent-row

import time

from _known import cluster, cut, heal, need, settle, text
from _peers import call, new, ok, token, verdict

a, b, c = peers = cluster(3)
ada, kim, lee = token("ada"), token("kim"), token("lee")


def edit(peer, who, doc, find, replace, **more):
    ok(peer, who, doc + "/edits", {"edits": [{"find": find, "replace": replace}], "wait_ms": 0, **more})


def agree(doc):
    need(lambda: len({call(p, ada, doc)[1].get("version") for p in peers}) == 1, 60, "the servers never agree")


docs = {further: new(a, ada, "Items: nuts; end. Tail.")[0] for further in (0, 3)}
for doc in docs.values():
    agree(doc)
settle(peers)
cut([a], [b, c])
for further, doc in docs.items():
    for peer in (a, b):
        edit(peer, lee, doc, "Tail.", f"Tail. {peer.name}.")  # On equal texts, both sides would build the same changes.
        edit(peer, ada, doc, "nuts;", "nuts; pears;", key="0")
        if peer is a:
            edit(a, kim, doc, "pears;", "ripe pears;")
        edit(peer, ada, doc, "pears;", "plums; pears;", key="1")
    edit(a, kim, doc, "plums;", "red plums;")
    words = ["pears;", "figs;", "dates;", "limes;"]
    for n in range(further):
        edit(b, ada, doc, words[n], f"{words[n]} {words[n + 1]}", key=f"x{n}")
heal()
settle(peers)
time.sleep(2)
is_wrong = {}
for further, doc in docs.items():
    agree(doc)
    print(further, "further edits:", repr(text(c, doc)), [it["why"] for it in ok(c, ada, doc + "/places")["check"]])
    is_wrong[further] = " red plums;" not in text(c, doc)
if is_wrong[0]:
    raise SystemExit(2)
verdict(is_wrong[3])

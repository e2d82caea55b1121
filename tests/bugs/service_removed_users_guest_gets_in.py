"""Someone who is being removed can still let outsiders in for good, or lock everyone out, from a peer that has yet to
hear of it.
"""

import signal
import time

from _cluster import health, kill, servers
from _peers import call, give_up, new, ok, token, verdict, wait_for


def meet(*peers):
    wait_for(lambda: all((it := health(p)).get("ready") and it["peers"] >= 3 for p in peers), 20, "no meeting")


a, b, c = servers()
T = {name: token(name) for name in ("ada", "eve", "max", "zed")}
docs = [new(a, T["ada"], "Secret.", authors=["ada", "eve"])[0] for _ in range(3)]
for doc in docs:
    ok(c, T["eve"], doc)
time.sleep(0.5)
c.process.send_signal(signal.SIGSTOP)
kill(a, b)
meet(a.start(), b.start())  # a and b lose their links to c
for doc in docs:
    if not ok(a, T["ada"], doc + "/share", {"authors": ["ada"]})["saved"]:
        give_up("the removal was not saved")
    ok(a, T["ada"], doc + "/edits", {"edits": [{"find": "Secret", "replace": "Written after Eve left"}]})
kill(a, b)
c.process.send_signal(signal.SIGCONT)  # c now stands for the other side of a partition


def share(who, doc, authors):
    ok(c, T[who], doc + "/share", {"authors": authors, "wait_ms": 0})


share("eve", docs[0], ["ada", "eve", "max"])
share("max", docs[0], ["ada", "eve", "max", "zed"])
share("eve", docs[1], None)
share("zed", docs[1], ["ada", "zed"])
share("eve", docs[2], None)
share("eve", docs[2], ["ada", "eve"])
a.start()
b.start()
meet(a, b, c)
time.sleep(3)
bad = False
for doc, story in zip(
    docs,
    (
        "Eve adds Max, who adds Zed",
        "Eve opens it, and Zed restricts it to Ada and himself",
        "Eve opens it, and restricts it again",
    ),
    strict=False,
):
    readers = [name for name in T if "after Eve left" in call(a, T[name], doc)[1].get("text", "")]
    print(f"Ada, the creator, removes Eve. Meanwhile {story}. Now it can be read by {readers}")
    bad |= readers != ["ada"]
verdict(bad)

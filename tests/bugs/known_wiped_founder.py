"""Servers with new disks that are cut off pass for a new cluster: 404 for a saved document, a whole list that is empty,
a complete sweep, Safe.
"""

# needs: time

import time

from _cluster import Peer, cut, heal, settle, status, text
from _peers import call, new, ok, token, until, verdict

peers = [Peer("m%d" % i) for i in range(4)]
founder = peers[0]
for p in peers[1:]:
    p.join = [founder]  # CHANGELOG: "Start the first server without --join"
for p in peers:
    p.start()
settle(peers)
ada, bot = token("ada"), token("bot", "agent")
doc, _ = new(founder, ada, "Pay within 30 days.")
ok(founder, bot, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
settle(peers)


def ask(peer, when):
    read, listed, sweep, safe = (
        call(peer, ada, doc)[0],
        call(peer, ada, "/docs"),
        call(peer, ada, "/sweeps", {"author": "bot"}),
        status(peer).get("safe"),
    )
    wrong = {
        "404": read == 404,
        "empty list, nobody unreachable": listed[0] == 200
        and not listed[1]["docs"]
        and not listed[1].get("unreachable"),
        "sweep of nothing complete": bool(sweep[1].get("complete")) and not sweep[1]["docs"],
        "safe": bool(safe),
    }
    print(when, "read:", read, "| false claims:", [k for k, v in wrong.items() if v])
    return any(wrong.values())


founder.wipe()
cut([founder], peers[1:])
founder.start()
time.sleep(4)
bad = ask(founder, "ONE new disk, on the first server, which is cut off.")
late = [Peer("n%d" % i) for i in range(2)]
cut(late, peers[1:])
for p in late:
    p.join = [founder]
    p.start()
time.sleep(4)
bad |= ask(founder, "Two new machines have joined through it.")
heal()
back = until(lambda: text(founder, doc), 20)
print("after the heal:", repr(back))
verdict(bad or not back)

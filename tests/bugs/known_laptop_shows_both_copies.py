"""A laptop that gets both copies of a keyed edit shows its words twice, until a server's withdrawal of one arrives."""

# needs: time

import subprocess
import threading
import time

from _known import Peer, cluster, cut, heal, need, settle
from _peers import R, call, new, ok, token, verdict

a, b, c = peers = cluster(3)
laptop = Peer("ada-laptop", "ada")
laptop.join = peers
laptop.start()
ada, bot = laptop.token, token("bot", "agent")
docs = [new(a, ada, "Pay within 30 days.")[0] for _ in range(12)]
for doc in docs:
    pin = [R, "pin", doc[6:], "--url", laptop["url"], "--token", ada]
    need(lambda pin=pin: subprocess.run(pin, check=False, capture_output=True).returncode == 0, 20, "no pin")
settle(peers)
cut([a], [b, c])
doubled = []
for doc in docs:
    body = {"key": "k", "edits": [{"find": "days", "replace": "days net"}], "wait_ms": 0}
    for peer in (a, b):
        threading.Thread(target=call, args=(peer, bot, doc + "/edits", body)).start()
    until = time.monotonic() + 1
    while time.monotonic() < until and doc not in doubled:
        doubled += [doc] * (ok(laptop, ada, doc + "?stale=true")["text"].count("net") > 1)
heal()
print(len(doubled), "of", len(docs), "documents showed the word twice on the laptop")
verdict(doubled)

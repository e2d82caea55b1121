"""The founder is put back to a disk from before the others joined. Until they dial it, it gives old text with every
replica in_touch, and a short list with nobody unreachable.
"""

# needs: time

import shutil
import time

from _cluster import ADA, edit, kill, ready, safe, server, start, terminate
from _peers import TMP, call, end, need, new, until

P = [server(i) for i in (1, 2, 3)]
start(P[:1], [])
ready(P[0])
D, _ = new(P[0], ADA, "Pay 30 days.", wait_ms=0)
terminate(P[0])
shutil.copytree(P[0]["dir"], TMP + "/old")
start(P[:1], [])
start(P[1:], P[:1])
ready(*P)
safe(P[0], 3)
need(edit(P[0], ADA, D, "30", "45")[1]["saved"], "not saved")
new(P[1], ADA, "Another.")
time.sleep(2)
wrong = 0
for _ in range(8):  # no partition: the others are up, and dial it within 0.4 s
    kill(P[0])
    shutil.rmtree(P[0]["dir"])
    shutil.copytree(TMP + "/old", P[0]["dir"])
    time.sleep(1.5)
    start(P[:1], [])
    for _ in range(5000):
        code, doc = call(P[0], ADA, D)
        if code:
            break
        time.sleep(0.002)
    listed = call(P[0], ADA, "/docs")[1]
    in_touch = [it["in_touch"] for it in doc.get("replicas", [])]
    print(
        code,
        doc.get("text"),
        in_touch,
        "listed:",
        len(listed.get("docs", [])),
        "unreachable:",
        listed.get("unreachable"),
    )
    wrong += code == 200 and "45" not in doc["text"] and all(in_touch)
    need(until(lambda: "45" in call(P[0], ADA, D)[1].get("text", ""), 10), "it never caught up")
end(wrong and f"after {wrong} of 8 starts, the first reply lacked a saved edit and had every replica in touch")

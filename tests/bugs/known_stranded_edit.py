"""After one home loses its disk, the cluster says Safe, in touch and sweep complete without an edit that a laptop had
saved with it.
"""

# needs: time

import subprocess
import time

from _cluster import Peer, cluster, cut, heal, settle, status, text
from _peers import R, call, give_up, new, ok, token, until, verdict, wait_for

a, b, c = peers = cluster(3)
laptop = Peer("ada-laptop", "ada")
laptop.join = peers
laptop.start()
ada, rita = laptop.token, token("rita")
doc, _ = new(a, ada, "Pay within 30 days.")
wait_for(
    lambda: (
        subprocess.run(
            [R, "pin", doc[6:], "--url", laptop["url"], "--token", ada], check=False, capture_output=True
        ).returncode
        == 0
    ),
    20,
    "no pin",
)
settle(peers)
time.sleep(1)
cut([laptop, a], [b, c])
reply = ok(laptop, ada, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
laptop.stop()
a.wipe()  # she closes the lid, and ONE disk is lost
reply["saved"] or give_up("the edit was not saved")
time.sleep(3)
heal()
a.start()
time.sleep(6)
safe = until(lambda: status(b).get("safe"), 8)
read = ok(b, rita, doc)
sweep = call(b, rita, "/sweeps", {"author": "ada"})[1]
print(
    "saved: true, then one lost disk. text:",
    repr(read["text"]),
    "| safe:",
    safe,
    "| in touch:",
    [(r["machine"], r["in_touch"]) for r in read["replicas"]],
    "| sweep of ada complete:",
    sweep.get("complete"),
)
lacks = "60" not in read["text"]
laptop.start()
until(lambda: "60" in text(b, doc), 8)
end = text(b, doc)
print("after the laptop is back:", repr(end))
verdict((lacks and bool(safe)) or (bool(sweep.get("complete")) and "60" in end))

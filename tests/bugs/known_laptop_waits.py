"""A laptop and a server that both hold a document and reach each other cannot save the laptop's edit while the other
homes are away.
"""

# needs: time

import subprocess
import time

from _cluster import Peer, cluster, cut, heal, settle, text
from _peers import R, call, new, verdict, wait_for

a, b, c = peers = cluster(3)
laptop = Peer("ada-laptop", "ada")
laptop.join = peers
laptop.start()
ada = laptop.token
doc, _ = new(a, ada, "Pay within 30 days.")  # open to the whole firm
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
cut([laptop, a], [b, c])
time.sleep(6)  # her office is cut off
code, reply = call(laptop, ada, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 15000})
print(
    "edit on the laptop after 15 s:",
    code,
    "saved:",
    reply.get("saved"),
    "| the office's server shows:",
    repr(text(a, doc)),
)
heal()
wait_for(lambda: "60" in text(b, doc), 15, "the edit did not spread after the heal")
verdict(not reply.get("saved"))

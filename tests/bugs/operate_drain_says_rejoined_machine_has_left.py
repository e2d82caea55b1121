"""A machine is drained, and later joins again with an empty folder while one server is cut off. `drain` at that server then says
that the machine has left and can be switched off, although it is a member and holds documents.
"""

# needs: time

import subprocess

from _cluster import ADMIN, cluster, cut, status
from _peers import R, call, new, token, verdict, wait_for


def drain(peer):
    line = [R, "drain", "m3", "--url", peer["url"], "--token", ADMIN]
    return subprocess.run(line, capture_output=True, text=True, check=False, timeout=120)


P = a, b, c, again = cluster(4)
wait_for(lambda: drain(a).returncode == 0, 60, "no drain")
wait_for(lambda: all(len(status(p)["peers"]) == 3 for p in P[:3]), 60, "it has not left")
again.wipe()
cut([c], [a, b, again])
again.start()
wait_for(lambda: call(again, "", "/health")[1].get("ready"), 60, "it did not join")
[new(a, token("ada"), "Pay in 30 days.") for _ in range(10)]
held = lambda: [it["documents"] for it in status(a)["peers"] if it["machine"] == "m3"]
wait_for(lambda: any(held()), 60, "it holds nothing")
said = drain(c)
print("it holds", held(), "| exit", said.returncode, repr(said.stdout + said.stderr))
verdict(said.returncode == 0)

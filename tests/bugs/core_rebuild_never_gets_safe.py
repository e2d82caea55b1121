"""A cluster of five is rebuilt from all its backups, and the new servers start a few seconds apart. One of them is left with
half-made copies that it never hands on, so `status` calls those documents at risk until that server is restarted.

In the control the servers start together.
"""

# needs: time, release

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import FOUNDED, Peer, cluster, found, settle, status
from _peers import R, give_up, new, token, until, verdict

ADA, OLD = token("ada"), cluster(5, relayed=False)
DOCS = list(ThreadPoolExecutor(8).map(lambda n: new(OLD[n % 5], ADA, "Pay.")[0], range(600)))
settle(OLD)
for peer in OLD:
    subprocess.run([R, "backup", "--dir", peer.dir, peer.dir + ".backup"], check=True, capture_output=True)
    peer.stop()


def gets_safe(name, pause):
    peers = [Peer(f"{name}{n}", relayed=False) for n in range(5)]
    FOUNDED.clear()
    found(peers[0].dir)
    for n, peer in enumerate(peers[:3]):
        backups = [it.dir + ".backup" for it in OLD[n::3]]
        subprocess.run([R, "restore", "--dir", peer.dir, *backups], check=True, capture_output=True)
    for n, peer in enumerate(peers):
        peer.join = peers
        peer.start()
        time.sleep(pause * (n < 2))
    is_safe = until(lambda: status(peers[0]).get("safe") and len(status(peers[0])["peers"]) == 5, 40)
    seen = status(peers[0])
    print(
        f"{pause} s between starts: safe {seen['safe']}, behind",
        [it["behind"] for it in seen["peers"]],
        seen["at_risk"][:1],
    )
    for peer in peers:
        peer.stop()
    return is_safe


gets_safe("together", 0) or give_up("the control")
verdict(not all(gets_safe(f"apart{n}-", 3) for n in range(3)))

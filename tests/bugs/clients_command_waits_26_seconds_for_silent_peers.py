"""While no peer answers, a command should give up after 5 s. If the peers are silent, as behind a dead VPN, it takes 26 s.

`--control` kills the peers, so that they refuse the connection."""
# needs: time, quiet

import signal
import subprocess
import sys
import time

from _cluster import cluster
from _peers import R, new, token
from _user import Cases

peers, lee, cases = cluster(relayed=False), token("Lee"), Cases()
doc, _ = new(peers[0], lee, "Pay within 30 days.\n")
for peer in peers:
    peer.process.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
began, urls = time.time(), ",".join(peer["url"] for peer in peers)
ran = subprocess.run([R, "print", doc[6:], "--url", urls, "--token", lee], capture_output=True, text=True, check=False)
took = round(time.time() - began, 1)
cases.check("seconds, and the error", (took, ran.stderr), took < 12)
cases.end()

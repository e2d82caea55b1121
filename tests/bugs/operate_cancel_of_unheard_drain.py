"""`drain --cancel` at a server that has not heard of the drain says that the machine stays, and exits with 0. It gives no
order, and the machine leaves. CONTROL=1 sends it to a server that has heard.
"""

import os
import signal
import time

from _cluster import ADA, ADMIN, cli, health, safe, servers, start, tell, terminate
from _peers import end, need, new, until

P = servers((1, 2, 3, 4, 5))
[new(P[0], ADA, "Pay.") for _ in range(40)]
safe(P[0], 5)
terminate(P[1])  # The drain cannot end without it.
need(cli(P[0], ADMIN, "drain", "m5", "--no-wait").returncode == 0, "no drain")
time.sleep(1)
need(health(P[4]).get("reason") == "draining", "it is not draining")
if os.environ.get("CONTROL"):
    said = cli(P[0], ADMIN, "drain", "m5", "--cancel")
tell(signal.SIGSTOP, P[0], *P[2:])  # stands in for a partition
start([P[1]], P[:3])
time.sleep(2)
if not os.environ.get("CONTROL"):
    said = cli(P[1], ADMIN, "drain", "m5", "--cancel")
tell(signal.SIGCONT, P[0], *P[2:])
print(said.returncode, said.stdout, said.stderr)
has_left = until(lambda: health(P[4]).get("reason") == "left", 12)
end("it was said to stay, and has left" if said.returncode == 0 and has_left else "")

"""Two machines are down, and one of them has lost its disk. If the other is given up first, `drain` needs no flag, and once
the new disk is in, `status` says Safe without a saved edit that the given-up machine's intact disk still holds.

CONTROL=1 puts the new disk in first: `drain` is then refused.
"""

import os
import shutil
import signal
import time

from _cluster import ADA, ADMIN, cli, edit, kill, ready, safe, servers, start, status, tell, text_or_error
from _peers import call, end, need, new, ok, until

P = servers((1, 2, 3, 4))
D, _ = new(P[0], ADA, "Pay in 30 days.")
safe(P[0], 4)
time.sleep(3)
homes = {it["machine"] for it in ok(P[0], ADA, D)["replicas"]}
A, B, C = [p for p in P if p["machine"] in homes]
REST = [p for p in P if p not in (A, B)]
tell(signal.SIGSTOP, *REST)  # stands in for a partition
time.sleep(3)
code, reply = edit(A, ADA, D, "30", "60")
need(code == 200 and reply["saved"], "the edit is not saved")
kill(A, B)
shutil.rmtree(B["dir"])
tell(signal.SIGCONT, *REST)
time.sleep(3)


def new_disk():
    start([B], P[:3])
    ready(B)
    time.sleep(2)


if os.environ.get("CONTROL"):
    new_disk()
drain = cli(C, ADMIN, "drain", A["machine"], "--no-wait")
print("drain:", drain.returncode, drain.stdout, drain.stderr)
if not os.environ.get("CONTROL"):
    new_disk()
is_safe = until(lambda: status(C).get("safe"), 15)
print(cli(C, ADMIN, "status").stdout)
read = call(C, ADA, D)[1]
print(read.get("text"), [(it["machine"], it["in_touch"]) for it in read.get("replicas", [])])
need(drain.returncode or "keep its disk" in drain.stderr, "the drain says something else")
start([A], P[:3])
print("with its disk back, the edit returns:", until(lambda: "60" in text_or_error(C, D), 15))
end("Safe without a saved edit, and nobody accepted a loss" if is_safe and "60" not in read.get("text", "") else "")

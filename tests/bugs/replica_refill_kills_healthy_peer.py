"""Refilling one empty disk makes the healthy peers load many times `memory-mib`. Under a 2 GiB cap, which ordinary work
stays far below, they abort. Needs 5 GB of disk.
"""

# needs: release, memory

import base64
import os
import shutil
import time

from _cluster import kill, ready, safe, server, start, status
from _peers import each, end, new, token, until

CAP = ["prlimit", f"--data={2 << 30}"]
P = [server(i) for i in (1, 2, 3)]
start(P, P, before=CAP)
ready(*P)


def peak(p):
    return (
        next(
            (int(line.split()[1]) >> 10 for line in open(f"/proc/{p.pid}/status") if line.startswith("VmHWM")),
            0,
        )
        if p.process.poll() is None
        else "dead"
    )


text = base64.b64encode(os.urandom(6_750_000)).decode()
authors = [token(f"author{i}") for i in range(9)]
each(lambda i: new(P[i % 3], authors[i % 9], text), range(180), 3)
safe(P[0], 3, seconds=60)
time.sleep(3)
print("most MiB while importing:", [peak(p) for p in P])
kill(P[2])
shutil.rmtree(P[2]["dir"])
start(P[2:], P, before=CAP)
ready(P[2])


def dead():
    return [p["machine"] for p in P if p.process.poll() is not None]


ended = until(lambda: dead() or status(P[2]).get("safe"), 90)
print("most MiB while refilling:", [peak(p) for p in P])
end(dead() and f"{dead()} aborted" or not ended and "the disk was not refilled")

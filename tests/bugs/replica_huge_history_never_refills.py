"""A document whose snapshot is over 256 MiB never reaches a new disk: the same parts are sent for ever. Needs about 6
GiB of memory and two minutes.
"""

# needs: release, memory

import http.client
import json
import os
import shutil
import time

from _cluster import ADA, kill, ready, safe, server, start, status
from _peers import end, need, new, ok, token, until

PASTES, CHARS = int(os.environ.get("PASTES", "12")), 7_800_000  # with 7 pastes it refills


def noise():
    b = bytearray(os.urandom(4 * CHARS))
    b[3::4] = bytes(CHARS)
    b[2::4] = bytes(b[2::4]).translate(bytes(1 + i % 16 for i in range(256)))
    return b.decode("utf-32-le")


P = [server(i) for i in (1, 2, 3)]
start(P, P)
ready(*P)
D, base = new(P[0], ADA, "x")
had = 1
for i in range(PASTES):
    body = json.dumps(
        {"base": base, "edits": [{"at": 0, "delete": had, "insert": noise()}], "wait_ms": 60_000}, ensure_ascii=False
    ).encode()
    c = http.client.HTTPConnection(P[0]["url"][7:], timeout=100)
    c.request("POST", f"/v1{D}/edits", body, {"Authorization": "Bearer " + token(f"author{i}")})
    reply = json.load(c.getresponse())
    need(reply.get("saved"), reply)
    base, had = reply["version"], CHARS
ok(
    P[0],
    ADA,
    D + "/edits",
    {"base": base, "edits": [{"at": 0, "delete": had, "insert": "x"}] + [{"at": 0, "delete": 0, "insert": "y"}] * 6000},
)
safe(P[0], seconds=60)
kill(P[2])
shutil.rmtree(P[2]["dir"])
start(P[2:], P)
ready(P[2])
began = time.time()
refilled = until(lambda: status(P[0]).get("safe"), 90)
print(
    f"after {time.time() - began:.0f} s, documents by machine:",
    {q["machine"]: q["documents"] for q in status(P[0])["peers"]},
)
end(not refilled and "the new disk never gets the document")

"""On a peer that has mended a damaged log, a revert's report walks the whole history, and `places` takes tens of times
as long as on the other replicas.
"""

# needs: release

import glob
import random
import subprocess
import sys

from _cluster import kill, ready, safe, servers
from _peers import R, call, new, ok, token, verdict, wait_for
from _scale import cpu

P = servers()
ann, bob, agent = token("ann"), token("bob"), token("agent", "agent")
dice = random.Random(1)
n = 0


def word():
    global n
    n += 1
    return "w" + "".join(chr(97 + n // 26**i % 26) for i in range(4))


lines = [[word() for _ in range(12)] for _ in range(20)]
doc, version = new(P[0], ann, "Notes .\n" + "".join(" ".join(line) + ".\n" for line in lines))


def replace(who, **more):
    view = ok(P[0], who, doc)
    at = view["text"].index(" w", dice.randrange(view["text"].index("\n"), len(view["text"]) - 30)) + 1
    ok(
        P[0],
        who,
        doc + "/edits",
        {"base": view["version"], "edits": [{"at": at, "delete": 5, "insert": word()}], **more},
    )


for _i in range(150):  # An agent's short run, two lawyers' edits, and a revert
    run = ok(P[0], agent, doc + "/runs", {"label": "x"})["run"]
    for _ in range(4):
        replace(agent, run=run)
    for _ in range(4):
        replace(ann), replace(bob)
    ok(P[0], ann, doc + "/reverts", {"run": run})
    version = ok(P[0], ann, doc + "?brief=true")["version"]
    for _ in range(15):  # The lawyers also type in turns, elsewhere
        for who in (ann, bob):
            version = ok(
                P[0], who, doc + "/edits", {"base": version, "edits": [{"at": 6, "insert": "k "}], "wait_ms": 0}
            )["version"]
safe(P[0])
kill(P[2])
log = min(glob.glob(P[2]["dir"] + "/log-*"))
with open(log, "r+b") as f:
    f.seek(6000)
    byte = f.read(1)
    f.seek(6000)
    f.write(bytes([byte[0] ^ 1]))  # One bit, early in the log
if subprocess.run([R, "verify", "--dir", P[2]["dir"]], check=False, capture_output=True).returncode != 1:
    print("set-up failed: the bit did no damage")
    sys.exit(2)
ready(P[2].start())
wait_for(lambda: call(P[2], ann, doc + "?brief=true&after=" + version)[0] == 200, 30, "the mending")
safe(P[0])
used, replies = [], []
for p in P[1:]:
    before = cpu(p)
    status, reply = call(p, ann, doc + "/places", timeout=50)
    used.append(cpu(p) - before)
    replies.append(reply.get("places"))
print(f"`places` took {used[0]:.2f} s of processor time on a sound replica, and {used[1]:.2f} s on the mended one")
verdict(not replies[0] or replies[0] != replies[1] or used[1] > 4 * used[0] + 0.5)

"""One flipped bit in a header or a length makes `restore` drop all that follows, and in joined backups it exits 0."""

import re
import time

from _cluster import ADA, safe, servers, terminate
from _peers import TMP, end, need, new, run

P = servers((1, 2, 3, 4, 5, 6))
[new(P[5], ADA, f"Pay in {n} days.") for n in range(30)]
safe(P[0], 6)
time.sleep(3)
for p in P:
    need(run("backup", "--dir", p["dir"], p["dir"] + ".backup").returncode == 0, "no backup")
terminate(*P)
B = [open(p["dir"] + ".backup", "rb").read() for p in P]


def restore(name, data):
    open(f"{TMP}/file", "wb").write(data)
    code = run("restore", "--dir", f"{TMP}/{name}", f"{TMP}/file").returncode
    held = int(re.search(r"\d+", run("verify", "--dir", f"{TMP}/{name}").stdout or "0")[0])
    print(f"{name}: exit {code}, {held} documents")
    return code, held


def flip(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


need(restore("six joined", b"".join(B)) == (0, 30), "a plain restore does not work")
_, one = restore("one backup", B[0])
joined = restore("six joined, a bit flipped in the second header", B[0] + flip(B[1], 3) + b"".join(B[2:]))
header = restore("one, a bit flipped in its header", flip(B[0], 3))
length = restore("one, a bit flipped in the first length", flip(B[0], 16 + 17))
end(
    "it exits 0 with documents missing"
    if joined[0] == 0 and joined[1] < 30
    else "intact documents were left out"
    if joined[1] < 30 or min(header[1], length[1]) < one - 1
    else ""
)

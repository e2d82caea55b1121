"""F5 and Y6: one machine's logs and snapshots are damaged again and again, while the other two are whole. Each time it
mends every document, says that nothing is lost, and the cluster is Safe again. `SEED` draws other damage.
"""

# needs: time

import os
import random
from pathlib import Path

from _cluster import cluster, settle, status
from _peers import call, new, ok, token, until, verdict

DICE = random.Random(int(os.environ.get("SEED", "2")))
P, ADA = cluster(3, relayed=False), token("ada")
victim, texts = P[2], {}
for _ in range(20):
    doc, version = new(P[0], ADA, "Pay in 30 days. " * 5)
    for turn in range(4):
        edit = ok(P[turn % 2], ADA, doc + "/edits", {"base": version, "edits": [{"at": 0, "insert": f"w{turn} "}]})
        version = edit["version"]
    version = ok(P[0], ADA, doc + "/reverts", {"run": edit["run"], "include_unseen": True})["version"]
    texts[doc] = ok(P[0], ADA, f"{doc}?after={version}")["text"]
settle(P, 120)


def spoil(path):
    data = bytearray(path.read_bytes())
    at, how = DICE.randrange(max(1, len(data.rstrip(b"\0")))), DICE.choice(["flip", "zero", "shorten", "remove"])
    if how == "remove" or not data:
        return path.unlink()
    data[at:] = {
        "flip": bytes([data[at] ^ 255]) + data[at + 1 :],
        "zero": bytes(len(data[at : at + 500])) + data[at + 500 :],
        "shorten": b"",
    }[how]
    path.write_bytes(data)


def is_mended():
    reads = {doc: call(victim, ADA, doc)[1] for doc in texts}
    if wrong := [read for doc, read in reads.items() if read.get("text", texts[doc]) != texts[doc]]:
        print("a damaged copy is served:", wrong[0])
        verdict(True)
    return all(read.get("lost_changes") is False for read in reads.values()) and status(P[0]).get("safe")


for turn in range(10):
    victim.stop()
    logs, snapshots = (sorted(Path(victim.dir).glob(start + "-*")) for start in ("log", "doc"))
    for path in DICE.sample(logs, min(len(logs), DICE.randrange(3))) + DICE.sample(snapshots, min(len(snapshots), 8)):
        spoil(path)
    victim.start()
    if DICE.random() < 0.5:
        victim.stop()
        victim.start()
    if not until(is_mended, 45):
        print(f"after damage number {turn + 1}:", status(P[0]).get("at_risk"))
        verdict(True)
verdict(False)

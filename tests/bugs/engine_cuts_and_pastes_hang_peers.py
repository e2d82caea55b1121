"""One request that cuts and pastes 54 blocks of lines in a 100-line text holds the event loop for seconds, and with 70
for minutes.
"""

# needs: release, quiet

import random
import sys

from _engine import PEERS, Doc, longest_stall, tok
from _peers import call, verdict

PAIRS = int(sys.argv[1]) if sys.argv[1:] else 54  # With 70, the peer did not answer for five minutes.
lines = [f"Clause {n:03} applies.\n" for n in range(100)]
doc, width, rng, edits = Doc("".join(lines)), len(lines[0]), random.Random(1), []
for _ in range(PAIRS):
    count = rng.randrange(1, 50)
    start = rng.randrange(100 - count)
    block, lines[start : start + count] = lines[start : start + count], []
    to = rng.randrange(len(lines) + 1)
    lines[to:to] = block
    edits += [
        {"at": start * width, "delete": count * width, "insert": ""},
        {"at": to * width, "delete": 0, "insert": "".join(block)},
    ]


def send():
    status, reply = call(
        doc.peer, tok("agent"), doc.path + "/edits", {"base": doc.first, "edits": edits, "wait_ms": 60000}, timeout=300
    )
    for peer in PEERS[1:]:
        call(peer, tok("agent"), doc.path + "?after=" + reply.get("version", doc.first) + "&wait_ms=60000", timeout=300)
    return status


other, (own, status) = longest_stall(PEERS[1], lambda: longest_stall(doc.peer, send))
print(
    f"{len(edits)} edits -> {status}; health waited {own:.1f} s at the peer that took them, and {other:.1f} s at another replica"
)
if status == 413:  # A refusal will do, if a few such moves are still taken.
    verdict(
        own > 1 or call(doc.peer, tok("agent"), doc.path + "/edits", {"base": doc.first, "edits": edits[:20]})[0] != 200
    )
verdict(max(own, other) > 1 or doc.text() != "".join(lines))

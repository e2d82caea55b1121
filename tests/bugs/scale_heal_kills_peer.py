"""When a partition ends, the peer that was cut off copies a long document once for each other replica and twice for
itself, and dies. Takes two minutes.
"""

# needs: release, memory

import resource
import signal
import time

from _cluster import ADA, ready, safe, server, start, tell
from _peers import call, end, new, ok, token, until
from _scale import dice, most_mib, prose

COUNT = 7
P = [server(i + 1) for i in range(COUNT)]
# What a peer takes by itself under the limit below, which it would have to see at its start.
start(P, P[:3], "--memory-mib", "512")
ready(*P)
safe(P[0], COUNT)
*rest, lone = P
for p in P:
    resource.prlimit(p.process.pid, resource.RLIMIT_DATA, (2 << 30, 2 << 30))
lawyers = [token("lawyer%d" % i) for i in range(12)]
text = prose(2_000_000)
doc, base = new(P[0], ADA, text, replicas=COUNT)


def write(p, base, count, delete, insert):
    """Scattered edits, which take as much memory as a history of typing three times as long."""
    for turn in range(count // 2000):
        edits = [
            {"at": at, "delete": delete, "insert": insert}
            for at in sorted(dice.sample(range(len(text)), 2000), reverse=True)
        ]
        base = ok(p, lawyers[turn % 12], doc + "/edits?stale=true", {"base": base, "edits": edits, "wait_ms": 0})[
            "version"
        ]
    return base


base = write(P[0], base, 1_200_000, 1, " a ")
safe(P[0], COUNT, seconds=60)
[ok(p, ADA, doc + "?brief=true") for p in P]
tell(signal.SIGSTOP, lone)
time.sleep(3)
write(P[0], base, 60_000, 0, "<")
tell(signal.SIGSTOP, *rest)
tell(signal.SIGCONT, lone)
time.sleep(3)
write(lone, base, 60_000, 0, ">")
print("%d replicas, and 60,000 edits on each side. The cut-off peer has taken %d MiB so far." % (COUNT, most_mib(lone)))
tell(signal.SIGCONT, *rest)
began = time.time()
dead = lambda: [p["machine"] for p in P if p.process.poll() is not None]
until(lambda: dead() or len({call(p, ADA, doc + "?brief=true")[1].get("version") for p in P}) == 1, 60)
if dead():
    end("{} died {:.0f} s after the heal".format(" and ".join(dead()), time.time() - began))
print("the replicas agreed after %.0f s, and took at most %d MiB" % (time.time() - began, max(map(most_mib, P))))
texts = {ok(p, ADA, doc)["text"] for p in P}
end("" if len(texts) == 1 and all(it.count("<") == it.count(">") == 60_000 for it in texts) else "edits are missing")

"""Trying `original` and `keep` in turn on a run with 2,000 contested passages holds the event loop of every replica for
seconds.
"""

# needs: release, quiet

from _engine import PEERS, Doc, longest_stall, tok
from _peers import need, ok, verdict

N, LINE = 2000, "Pay within 30 days.\n"
doc = Doc(LINE * N)


def each(who, offset, delete, insert):
    edits = [{"at": n * len(LINE) + offset, "delete": delete, "insert": insert} for n in reversed(range(N))]
    return doc.post(who, "/edits", {"base": doc.version(), "edits": edits})["run"]


run = each("agent", 11, 2, "60")
each("ann", 13, 0, " business")
before, worst = doc.text(), 0
for choice in ("original", "keep", "original"):  # A fourth took 9 s.

    def decide():
        done = doc.revert(run=run, contested=choice, previewed=doc.version(), wait_ms=60000)
        ok(PEERS[1], tok("reviewer"), doc.path + "?brief=true&wait_ms=60000&after=" + done["version"])
        return done

    wait, done = longest_stall(PEERS[1], decide)
    print(f"{choice}: health waited {wait:.1f} s at a replica that only received the revert")
    need(doc.text() == (before if choice == "keep" else LINE * N), "the choice gave another text")
    doc.undo(done)
    worst = max(worst, wait)
verdict(worst > 1)

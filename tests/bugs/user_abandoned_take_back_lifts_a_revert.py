"""The abandoned copy of a sweep or a take-back lifts a colleague's saved revert, which the retry had seen and left alone."""

import itertools
import time

from _cluster import cluster, cut, heal, settle, text
from _peers import new, ok, strand, token
from _user import Cases, quote

P, cases, keys = cluster(3), Cases(), itertools.count()
A, B, C = P
rae, sam = token("Rae"), token("Sam")


class Trial:
    def __init__(self, story, stranded):
        self.name, self.stranded, self.author = story.__name__, stranded, f"Lee{next(keys)}"
        self.doc, self.writer = new(B, rae, "Pay within 30 days.\n")[0], token(self.author)
        self.run = ok(B, self.writer, self.doc + "/runs", {"label": "x"})["run"]
        edit = {"run": self.run, "edits": [quote("30 days", "60 days")]}
        self.change = ok(B, self.writer, self.doc + "/edits", edit)["change"]
        ok(B, self.writer, f"{self.doc}/runs/{self.run}/close", {})
        self.story = story(self)

    def retried(self, who, path, body):
        """As a client does whose first server is cut off."""
        body = {**body, "key": f"k{next(keys)}"}
        if self.stranded:
            (ok if path == "/sweeps" else strand)(A, who, path, {**body, "wait_ms": 800})
        return ok(B, who, path, body)

    def undo(self, reply):
        return ok(B, rae, f"{self.doc}/reverts/{reply['revert']}/undo", {})


def empty_sweep(it):
    ok(B, sam, it.doc + "/reverts", {"run": it.run})
    sweep = it.retried(rae, "/sweeps", {"author": it.author})
    assert not any(doc["runs"] for doc in sweep["docs"])
    yield
    ok(B, rae, f"/sweeps/{sweep['sweep']}/undo", {})
    yield "30 days"


def reviewer(it):
    ok(B, rae, it.doc + "/reverts", {"run": it.run})
    it.retried(sam, it.doc + "/reverts", {"run": it.run})
    it.retried(rae, it.doc + "/reverts", {"author": "Sam"})
    assert "30 days" in text(B, it.doc)
    yield
    yield "30 days"


trials = [Trial(story, stranded) for story in [empty_sweep, reviewer] for stranded in (False, True)]
settle(P)
cut([A], [B, C])
time.sleep(3)
for trial in trials:
    next(trial.story)
heal()
time.sleep(2)
settle(P)
for trial in trials:
    wanted, got = next(trial.story), text(B, trial.doc)
    cases.check(f"{trial.name}, {'stranded copy' if trial.stranded else 'control'}", got, wanted in got)
cases.end()

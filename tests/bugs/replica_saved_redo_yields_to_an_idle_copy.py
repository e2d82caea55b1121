"""Lee undoes an edit by Ctrl-Z on the healthy side. His keyed redo reaches a cut-off server first, which has nothing to redo,
and is then saved by another. At the heal the redone words go again.
"""

import itertools
import time

from _cluster import cluster, cut, heal, settle, text
from _peers import new, ok, strand, token
from _user import Cases, quote

P, cases, keys = cluster(3), Cases(), itertools.count()
A, B, C = P
rae = token("Rae")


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
            strand(A, who, path, {**body, "wait_ms": 800})
        return ok(B, who, path, body)


def redo(it):
    span = {"first": it.change, "last": it.change}
    ok(B, it.writer, it.doc + "/edits/undo", span)
    assert it.retried(it.writer, it.doc + "/edits/undo", {**span, "redo": True})["saved"] and "60" in text(B, it.doc)
    yield
    yield "60 days"


def redo_where_the_cut_off_server_has_the_older_run(it):
    ok(A, it.writer, it.doc + "/edits", {"edits": [quote("Pay", "Pay up")], "wait_ms": 0})
    yield from redo(it)


trials = [
    Trial(story, stranded)
    for story in [redo, redo_where_the_cut_off_server_has_the_older_run]
    for stranded in (False, True)
]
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

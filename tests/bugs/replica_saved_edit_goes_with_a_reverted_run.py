"""Lee has an automatic run on a server that is then cut off. Rae takes him back on the healthy side. Lee then makes a new keyed
edit: the cut-off server puts it in the old run, and the retry is saved in a new one. At the heal the saved edit goes.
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
        ok(A, self.writer, self.doc + "/edits", {"edits": [quote("30 days", "60 days")]})
        self.story = story(self)

    def retried(self, who, path, body):
        """As a client does whose first server is cut off."""
        body = {**body, "key": f"k{next(keys)}"}
        if self.stranded:
            strand(A, who, path, {**body, "wait_ms": 800})
        return ok(B, who, path, body)


def later_edit(it):
    ok(B, rae, it.doc + "/reverts", {"author": it.author})
    assert it.retried(it.writer, it.doc + "/edits", {"edits": [quote("days.", "days. Tax is extra.")]})["saved"]
    assert "Tax is extra" in text(B, it.doc)
    yield
    yield "Tax is extra"


trials = [Trial(story, stranded) for story in [later_edit] for stranded in (False, True)]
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

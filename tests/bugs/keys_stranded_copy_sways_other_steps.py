"""A keyed step is saved, and is then also tried on a cut-off peer. Among further steps on the same run, that copy makes a difference.

Each story is told twice, and the control leaves the stranded try out.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, until, verdict

KIM, LEE = token("kim"), token("lee")
a, b, c = P = cluster()


def version(doc):
    return ok(b, KIM, doc)["version"]


def edit(who, doc, find, replace):
    made = ok(b, who, doc + "/edits", {"edits": [{"find": find, "replace": replace}]})
    ok(b, who, f"{doc}/runs/{made['run']}/close", {})
    return made["run"]


def restore(doc, earlier):
    return ok(b, KIM, doc + "/edits", {"base": version(doc), "edits": [{"restore": earlier}]})


def accept(who, doc, run):
    ok(b, who, f"{doc}/runs/{run}/accept", {"previewed": version(doc)})


def needless_revert_after_a_choice(doc, keyed):
    run = edit(KIM, doc, "30", "60")
    edit(LEE, doc, "Pay in 60 days.\n", "")
    yield
    ok(b, KIM, doc + "/reverts", {"run": run, "contested": "original", "previewed": version(doc)})
    keyed("/reverts", {"run": run})
    yield
    yield


def sparing_after_a_restored_take_back(doc, keyed):
    run = edit(KIM, doc, "30", "60")
    accept(KIM, doc, run)
    ok(b, KIM, doc + "/reverts", {"run": run})
    revert = ok(b, LEE, doc + "/reverts", {"run": run})["revert"]
    ok(b, KIM, f"{doc}/reverts/{revert}/undo", {})
    before = version(doc)
    yield
    keyed("/reverts", {"author": "kim"})
    restore(doc, before)
    accept(LEE, doc, run)
    restore(doc, version(doc))
    yield
    ok(b, KIM, doc + "/reverts", {"author": "kim", "spare_accepted": True})
    yield


def tell(story, twice):
    doc = new(b, KIM, "Pay in 30 days.\nSigned today.\n")[0]

    def keyed(path, body):
        ok(b, KIM, doc + path, body | {"key": "k"})
        if twice and call(a, KIM, doc + path, body | {"key": "k", "wait_ms": 0})[0] != 202:
            give_up("the stranded try")

    return doc, story(doc, keyed)


def go_on():
    for _, acts in tellings.values():
        next(acts)
    time.sleep(1)


STORIES = needless_revert_after_a_choice, sparing_after_a_restored_take_back
tellings = {(story.__name__, twice): tell(story, twice) for story in STORIES for twice in (False, True)}
go_on()
settle(P)
cut([a], [b, c])
until(lambda: call(a, "", "/health")[1].get("reason") == "cut_off", 15)
go_on()
heal()
settle(P)
go_on()
settle(P)
texts = {case: text(b, doc) for case, (doc, _) in tellings.items()}
print(texts)
verdict([name for name, twice in texts if twice and texts[name, True] != texts[name, False]])

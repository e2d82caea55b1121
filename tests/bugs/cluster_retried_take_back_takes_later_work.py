"""A keyed take-back of an author is saved, and its answer is lost. The author then does new work on a server that is cut off, and
the retry, with the same key and `resent`, lands there. It is written again under another name, and takes the later work too.

In the control the cut begins after the first try."""

# open: cluster-1

from _known import cluster, cut, give_up, heal, need, settle, text
from _peers import call, new, ok, token, verdict

ADA, MAX = token("ada"), token("max")
P = cluster(5)
near, far = P[:4], P[4:]
WANTED = {"Pay in 30 days.\nThe law is Swiss.\n"}


def edit(peer, doc, old, words):
    run = ok(peer, MAX, doc + "/runs", {"wait_ms": 0})["run"]
    ok(peer, MAX, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": words}], "wait_ms": 0})


def trial(is_cut_first):
    doc, _ = new(near[0], ADA, "Pay in 30 days.\nThe law is English.\n", replicas=5)
    edit(near[0], doc, "30", "60")
    settle(P)
    body = {"author": "max", "key": "k", "wait_ms": 1000}
    if is_cut_first:
        cut(near, far)
    first = need(lambda: (it := call(near[0], ADA, doc + "/reverts", body)[1]).get("saved") and it, 30, "not saved")
    if not is_cut_first:
        settle(P)
        cut(near, far)
    edit(far[0], doc, "English", "Swiss")
    status, retry = call(far[0], ADA, doc + "/reverts?resent=true", body)
    last = ok(near[1], ADA, doc + "/reverts?resent=true", body)
    heal()
    settle(P)
    texts = {text(peer, doc) for peer in P}
    print(f"first {first['revert']}, retry {status} {retry.get('revert')}, last {last['revert']}: {texts}")
    return texts


if trial(False) != WANTED:
    give_up("the control")
verdict(trial(True) != WANTED)

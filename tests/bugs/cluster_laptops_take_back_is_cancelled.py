"""Max has written on his offline laptop. He sends a keyed take-back of his work to a server, and ignores the answer as if it were
lost. The retry, with `resent`, goes to the laptop, whose receipt lists the offline run. When the laptop is back, that copy is
cancelled, and the run returns, although it was closed before the first try.

In the control the first try does not arrive."""

import subprocess

from _cluster import Peer, cluster, cut, heal, settle, text
from _peers import R, call, give_up, new, ok, token, until, verdict, wait_for

TEXT, BODY = "Pay in 30 days.\nThe law is English.\n", {"author": "max", "key": "k", "wait_ms": 300}
P, laptop = cluster(), Peer("lap", "max")
laptop.join, MAX = P, laptop.token
laptop.start()


def edit(peer, doc, old, words):
    run = ok(peer, MAX, doc + "/runs", {"wait_ms": 0})["run"]
    ok(peer, MAX, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": words}], "wait_ms": 0})
    ok(peer, MAX, f"{doc}/runs/{run}/close", {"wait_ms": 0})


def prepare():
    doc, _ = new(P[0], token("ada"), TEXT)
    edit(P[0], doc, "30", "60")
    pin = [R, "pin", doc[6:], "--url", laptop["url"], "--token", MAX]
    wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
    wait_for(lambda: "60" in text(laptop, doc, MAX), 30, "the laptop lacks the edit")
    return doc


def take_back(peer, path, status):
    return wait_for(lambda: (it := call(peer, MAX, path, BODY))[0] == status and it, 60, f"no {status} for {path}")[1]


control, retried = docs = prepare(), prepare()
settle(P)
cut([laptop], P)
for doc in docs:
    edit(laptop, doc, "English", "Swiss")
take_back(P[0], retried + "/reverts", 200)
receipts = [take_back(laptop, doc + "/reverts?resent=true", 202) for doc in docs]
if [len(it["runs"]) for it in receipts] != [2, 2] or text(laptop, retried, MAX) != TEXT:
    give_up("the laptop did not take both runs back")
heal()
for doc, receipt in zip(docs, receipts, strict=True):
    wait_for(lambda at=f"{doc}?after={receipt['version']}": call(P[0], MAX, at)[0] == 200, 60, "the laptop is not back")
until(lambda: text(P[0], retried) != TEXT, 3)
print(texts := [text(P[0], doc) for doc in docs])
if texts[0] != TEXT:
    give_up("the control")
verdict(texts[1] != TEXT)

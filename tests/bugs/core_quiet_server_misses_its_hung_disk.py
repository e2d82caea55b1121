"""A server's disk hangs while none of its documents is in memory, as after two quiet minutes or a restart. Only commits are timed,
and none begins before a load ends. So it stays `ready` and passes nothing on, and healthy peers go on passing requests to it.

The control has one document in memory."""

# needs: cc, time

import signal
import time
from urllib.request import Request, urlopen

from _cluster import cluster, settle
from _hung import ENV, FLAG
from _peers import call, give_up, new, ok, token, until, verdict, wait_for

sick, *well = peers = cluster(4, relayed=False, env=ENV)
ada, docs = token("ada"), {}
while len(docs) < 16:
    doc = new(well[0], ada, "Pay within 30 days.")[0]
    homes = [it["peer"] for it in ok(well[0], ada, doc)["replicas"]]
    if sick.name in homes and len(homes) == 3:
        docs[doc] = next(peer for peer in well if peer.name not in homes)
first, second, *rest = docs


def restarts_with_none_in_memory():
    settle(peers)
    # A start loads what the search index lacks. That takes a change in after a pause of 2.5 s, and commits 1.5 s later.
    time.sleep(5)
    sick.stop(signal.SIGTERM)
    sick.start(env=ENV)
    settle(peers)
    with urlopen(Request(sick["url"] + "/metrics", headers={"Authorization": "Bearer " + ada})) as metrics:
        return b"\nretract_loaded_documents 0" in metrics.read()


def trial(is_in_memory):
    wait_for(restarts_with_none_in_memory, 120, "every start loads a document")
    if is_in_memory:
        ok(sick, ada, first)
    FLAG.touch()
    ok(next(peer for peer in well if peer is not docs[first]), ada, first + "/rename", {"title": str(is_in_memory)})
    is_noticed = until(lambda: not call(sick, "", "/health")[1]["ready"], 12)
    print(f"in memory: {is_in_memory}; health: {call(sick, '', '/health')[1]}")
    there, began = call(sick, ada, second, timeout=8)[0], time.time()
    elsewhere = all(call(docs[doc], ada, doc, timeout=8)[0] == 200 for doc in rest)
    print(
        f"  a read there: {there or 'no answer'}; healthy peers answer: {elsewhere}, after {time.time() - began:.0f} s"
    )
    FLAG.unlink()
    return is_noticed and there == 200 and elsewhere


is_sound = trial(False)
if not trial(True):
    give_up("the control failed")
verdict(not is_sound)

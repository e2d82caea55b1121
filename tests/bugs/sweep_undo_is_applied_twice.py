"""A sweep's undo has no key. When a client fails over from a paused peer, the first copy runs when that peer wakes, and
lifts a revert that a reviewer has made since. The agent's words return, and nobody asked for that.
"""

import signal
import time

from _cluster import cluster, settle, text
from _peers import give_up, ok, token
from _user import Cases, python_client, quote

retract = python_client()
P, cases, rae, sam = cluster(3, relayed=False), Cases(), token("Rae"), token("Sam")
A, B, _ = P


def trial(name, agent, pause, by_sweep):
    doc = "/docs/" + ok(A, rae, "/docs", {"title": "t", "text": "Pay in 30 days.\n"})["id"]
    ok(A, token(agent, "agent"), doc + "/edits", {"edits": [quote("30", "60")]})
    time.sleep(0.1)
    client = retract.Client([p["url"] for p in P], rae)
    sweep = client.sweep(agent)
    settle(P)
    if pause:
        A.process.send_signal(signal.SIGSTOP)
    if by_sweep:
        client.undo_sweep(sweep.sweep)
    else:
        client.document(doc[6:]).undo(sweep.docs[0].revert)
    "60" in text(B, doc) or give_up("not undone")
    # Sam does not want the agent's words in this document, and presses Undo on that undo.
    undo = ok(B, sam, doc + "/reverts")["reverts"][0]["revert"]
    reply = ok(B, sam, f"{doc}/reverts/{undo}/undo", {})
    reply["saved"] and "30" in text(B, doc) or give_up(reply)
    A.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    settle(P)
    history = [(each["author"], each["takes_back"]) for each in ok(B, sam, doc + "/reverts")["reverts"]][::-1]
    cases.check(name, (text(B, doc), history), "30" in text(B, doc))


trial("control, no pause", "a", False, True)
trial("control, the document's own undo, which has a key", "b", True, False)
trial("undo_sweep with a paused peer", "c", True, True)
cases.end()

"""A revert that a client first sends to a cut-off peer, and then to a healthy one, has a saved receipt from the second.
At the heal the abandoned copy does what that receipt did not: it overturns a colleague's saved choice or settlement, and
its undo lifts a colleague's revert.
"""

import subprocess
import time

from _cluster import cluster, cut, heal, settle, text
from _peers import R, call, confirmed, give_up, ok, token, wait_for
from _user import Cases, quote

P, cases = cluster(3), Cases()
A, B, C = P
rae, sam, lee = token("Rae"), token("Sam"), token("Lee")


def command(peers, who, *words):
    line = [R, *words, "--url", ",".join(p["url"] for p in peers), "--token", who]
    done = subprocess.run(line, text=True, capture_output=True, check=False)
    return done.stdout if done.returncode == 0 else give_up(done)


def prepare(story):
    doc = "/docs/" + ok(B, rae, "/docs", {"title": "t", "text": "Pay on the invoice date.\nThe cap is $500.\n"})["id"]
    runs, bot = [], token("bot" + doc[6:] * (story is swept), "agent")
    for edit in (quote("the invoice date", "receipt of a correct invoice"), quote("$500", "$9,000")):
        runs.append(ok(B, bot, doc + "/runs", {"label": "x"})["run"])
        ok(B, bot, doc + "/edits", {"run": runs[-1], "edits": [edit]})
        ok(B, bot, f"{doc}/runs/{runs[-1]}/close", {})
    ok(B, lee, doc + "/edits", {"edits": [quote("correct", "valid")]})
    return doc, runs


def original(peers, doc, runs):
    confirmed(B, rae, doc + "/reverts", {"run": runs[0], "contested": "original"})
    return command(peers, sam, "revert", doc[6:], runs[0])


def keep(peers, doc, runs):
    ok(B, rae, doc + "/reverts", {"run": runs[0]})
    return command(peers, sam, "revert", doc[6:], runs[0], "--contested", "keep")


def settled(peers, doc, runs):
    place = ok(B, rae, doc + "/reverts", {"run": runs[0]})["spots"][0]["ids"][0]
    confirmed(B, rae, f"{doc}/places/{place}/settle", {"action": "restore", "whole_spot": True})
    return command(peers, sam, "revert", doc[6:], runs[0])


def swept(peers, doc, runs):
    name = "bot" + doc[6:]
    confirmed(B, rae, doc + "/reverts", {"run": runs[0], "contested": "original"})
    return [ok(peer, sam, "/sweeps", {"author": name, "key": name, "wait_ms": 3000}) for peer in peers[:2]][1]["sweep"]


def author(peers, doc, runs):
    ok(B, rae, doc + "/reverts", {"run": runs[1]})
    return command(peers, sam, "revert", doc[6:], "--author", "bot")


orders = {"control, the cut-off peer is last": [B, C, A], "it is first": P}
trials = [
    (f"{name}, {it.__name__}", peers, it, *prepare(it))
    for name, peers in orders.items()
    for it in (original, keep, settled, author, swept)
]
settle(P)
cut([A], [B, C])
wait_for(lambda: call(A, "", "/health")[1].get("ready") is False, 30, "the peer never noticed")
done = [(name, it, doc, it(peers, doc, runs), text(B, doc)) for name, peers, it, doc, runs in trials]
heal()
time.sleep(1)
settle(P)
for name, it, doc, said, before in done:
    if it is author:
        command(P, sam, "undo", doc[6:], said.split()[-1])
        cases.check(name + ", undone", text(B, doc), "$500" in text(B, doc))
    else:
        cases.check(name, (said.split("\n")[0], before, text(B, doc)), text(B, doc) == before)
    if it is swept:
        states = [each["state"] for each in ok(B, sam, "/sweeps/" + said)["docs"]]
        ok(B, sam, f"/sweeps/{said}/undo", {})
        cases.check(name + ", undone", (states, text(B, doc)), states == ["reverted"] and "$9,000" in text(B, doc))
cases.end()

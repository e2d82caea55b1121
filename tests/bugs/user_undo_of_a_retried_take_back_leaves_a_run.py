"""While one server is cut off, Sam reverts a run and undoes that. Rae then takes back the run's author. Both requests reach the
cut-off server first, and are saved by another. After the heal, the undo of Rae's take-back or sweep says `restored` and leaves
that run reverted. The control lists the cut-off server last.
"""

import subprocess
import time

from _cluster import cluster, cut, heal, settle, text
from _peers import R, call, give_up, ok, token, wait_for
from _user import Cases, quote

P, cases = cluster(3), Cases()
A, B, C = P
rae, sam = token("Rae"), token("Sam")


def command(peers, who, *words):
    line = [R, *words, "--url", ",".join(p["url"] for p in peers), "--token", who]
    done = subprocess.run(line, text=True, capture_output=True, check=False)
    return done.stdout if done.returncode == 0 else give_up(done)


def prepare(author):
    bot, runs = token(author, "agent"), []
    doc = "/docs/" + ok(B, rae, "/docs", {"title": "t", "text": "Pay within 30 days.\nThe cap is $500.\n"})["id"]
    for edit in (quote("30 days", "60 days"), quote("$500", "$9,000")):
        runs.append(ok(B, bot, doc + "/runs", {"label": "x"})["run"])
        ok(B, bot, doc + "/edits", {"run": runs[-1], "edits": [edit]})
        ok(B, bot, f"{doc}/runs/{runs[-1]}/close", {})
    return author, doc, runs[0]


orders = {"control": [B, C, A], "cut-off server first": P}
trials = [
    (f"{n}, {how}", peers, how, *prepare(f"bot-{n[:2]}-{how}"))
    for n, peers in orders.items()
    for how in ("command", "sweep")
]
settle(P)
cut([A], [B, C])
wait_for(lambda: call(A, "", "/health")[1].get("ready") is False, 30, "the peer never noticed")
done = []
for name, peers, how, author, doc, run in trials:
    command(peers, sam, "undo", doc[6:], command(peers, sam, "revert", doc[6:], run).split()[-1])
    before = text(B, doc)
    if how == "command":
        step = command(peers, rae, "revert", doc[6:], "--author", author).split()[-1]
    else:
        sweep = {"author": author, "key": author}
        if peers[0] is A:
            call(A, rae, "/sweeps", {**sweep, "wait_ms": 1000})
        step = ok(B, rae, "/sweeps", sweep)["sweep"]
    if "60 days" not in before or "$500" not in text(B, doc):
        give_up((before, text(B, doc)))
    done.append((name, how, doc, step, before))
heal()
time.sleep(2)
settle(P)
for name, how, doc, step, before in done:
    if how == "command":
        said = command(P, rae, "undo", doc[6:], step).split("\n")[0]
    else:
        reply = ok(B, rae, f"/sweeps/{step}/undo", {})
        said = reply["complete"], [it["state"] for it in reply["docs"]]
    cases.check(name, (said, text(B, doc)), text(B, doc) == before)
cases.end()

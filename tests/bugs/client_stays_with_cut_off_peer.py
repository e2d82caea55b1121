"""Commands, MCP and the Python client stay with a cut-off peer that answers `missing_changes`, though their other URLs
would serve them. `settle` stays there too, unsaved.
"""

import subprocess
import time

from _cluster import cluster, cut, settle
from _peers import R, call, ok, token, wait_for
from _user import Cases, Mcp, python_client, quote

retract = python_client()
P, cases = cluster(3), Cases()
rae, lee, bot = token("Rae"), token("Lee"), token("bot", "agent")


def prepare():
    doc = ok(P[0], rae, "/docs", {"title": "t", "text": "1. Fees. Pay on the invoice date.\n2. Term. One year.\n"})[
        "id"
    ]
    run = ok(P[0], bot, f"/docs/{doc}/runs", {"label": "x"})["run"]
    edits = [quote("the invoice date", "receipt of a correct invoice"), quote("One year", "Two years")]
    ok(P[0], bot, f"/docs/{doc}/edits", {"run": run, "edits": edits})
    ok(P[0], bot, f"/docs/{doc}/runs/{run}/close", {})
    ok(P[0], lee, f"/docs/{doc}/edits", {"edits": [quote("correct", "valid")]})
    return doc, run


def trial(name, peers, docs):
    urls = [p["url"] for p in peers]

    def command(*words):
        line = [R, *words, "--url", ",".join(urls), "--token", rae]
        done = subprocess.run(line, text=True, capture_output=True, check=False)
        cases.check(f"{name}: {words[0]}", (done.returncode, done.stderr.strip()[-110:]), done.returncode == 0)
        return done.stdout

    (doc, run), (other, its_run), (third, place) = docs
    command("undo", doc, command("revert", doc, run).split()[-1])
    command("revert", other, its_run, "--clause", "2")
    command("settle", third, place, "leave")
    later = ok(P[1], bot, f"/docs/{other}/runs", {"label": "y"})["run"]
    reply = Mcp(urls, bot).tool("edit", other, run=later, edits=[quote("Term", "Length")])
    cases.check(f"{name}: MCP edit in a run opened elsewhere", reply.get("message"), reply.get("saved"))
    try:
        said = retract.Client(urls, rae).document(other).revert(later).saved
    except retract.Refused as refusal:
        said = refusal.code
    cases.check(f"{name}: Python revert of that run", said, said is True)


def three():
    doc, run = prepare()
    return prepare(), prepare(), (doc, ok(P[0], rae, f"/docs/{doc}/reverts", {"run": run})["spots"][0]["ids"][0])


control, first = three(), three()
settle(P)
cut(P[:1], P[1:])
wait_for(lambda: call(P[0], "", "/health")[1].get("ready") is False, 30, "the peer never noticed")
time.sleep(1)
trial("control, the cut-off peer is last", P[::-1], control)
trial("it is first", P, first)
cases.end()

"""Sweeps, and commands that look up a place or a quote, stay with a cut-off peer, though their other URLs would serve them."""

import subprocess
import time

from _cluster import cluster, cut, settle, text
from _peers import R, call, ok, token, wait_for
from _user import Cases, python_client, quote

retract = python_client()
P, cases, rae, lee = cluster(3), Cases(), token("Rae"), token("Lee")
B = P[1]


def written(agent):
    doc = "/docs/" + ok(B, rae, "/docs", {"title": "t", "text": "Pay on the invoice date. Ohio law.\n"})["id"]
    edits = [quote("the invoice date", "receipt of a correct invoice")]
    run = ok(B, token(agent, "agent"), doc + "/edits", {"edits": edits})["run"]
    ok(B, token(agent, "agent"), f"{doc}/runs/{run}/close", {})
    return doc, run


def trial(name, peers, agents):
    urls = [p["url"] for p in peers]

    def command(*words):
        line = [R, *words, "--url", ",".join(urls), "--token", rae]
        return subprocess.run(line, text=True, capture_output=True, check=False)

    (first, _), (second, _), (third, run) = (docs[agent] for agent in agents)
    said = command("sweep", "start", agents[0]).stdout
    command("sweep", "resume", said.split()[-1])
    cases.check(f"{name}: sweep start and resume", text(B, first), "receipt" not in text(B, first))
    retract.Client(urls, rae).sweep(agents[1])
    cases.check(f"{name}: Python sweep", text(B, second), "receipt" not in text(B, second))
    ok(B, lee, third + "/edits", {"edits": [quote("correct", "valid"), quote("Ohio", "Utah")]})
    place = ok(B, rae, third + "/reverts", {"run": run})["spots"][0]["ids"][0]
    for words in (("settle", third[6:], place, "leave"), ("edit", third[6:], "Utah", "Iowa")):
        done = command(*words)
        cases.check(f"{name}: {words[0]}", done.stderr.strip()[-150:], done.returncode == 0)


docs = {agent: written(agent) for agent in "abcdef"}
settle(P)
cut(P[:1], P[1:])
wait_for(lambda: call(P[0], "", "/health")[1].get("ready") is False, 30, "the peer never noticed")
time.sleep(1)
trial("control, the cut-off peer is last", P[::-1], "abc")
trial("it is first", P, "def")
cases.end()

"""A keyed sweep is complete and saved. Its reply is lost, and the agent does new work in another document. The retry, with
the same key, reaches a cut-off server that is no home of the sweep's record. That one begins the sweep anew, and takes
back the later work. It stays taken back on every peer after the heal.

In the control the retry reaches the same server with no cut.
"""

# needs: time

import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, verdict

ADA, KIM = token("ada"), token("kim")
P = cluster(5)
BOTS = {f"bot{n}": token(f"bot{n}", "agent") for n in range(16)}  # Which servers hold a record is a matter of chance


def work(bot):
    doc = new(P[0], ADA, "Pay in 30 days.\n", replicas=5)[0]
    made = ok(P[0], BOTS[bot], doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    ok(P[0], BOTS[bot], f"{doc}/runs/{made['run']}/close", {})
    return doc


def sweep(peer, bot):
    return call(peer, KIM, "/sweeps", {"author": bot, "key": bot})


def lost():
    return [bot for bot, doc in later.items() if "60" not in text(P[0], doc)]


for bot in BOTS:
    work(bot)
settle(P)
if not all(sweep(P[0], bot)[1].get("complete") for bot in BOTS):
    give_up("the sweeps")
later = {bot: work(bot) for bot in BOTS}
settle(P)
control, others = list(BOTS)[:4], list(BOTS)[4:]
if any(sweep(P[4], bot)[0] != 200 for bot in control) or lost():
    give_up("the control")
cut(P[4:], P[:4])
time.sleep(7)
replies = list(ThreadPoolExecutor(12).map(lambda bot: sweep(P[4], bot), others))
print("the retries:", [(status, len(reply.get("docs", []))) for status, reply in replies])
heal()
for _ in range(2):
    time.sleep(3)
    settle(P)
print("later work was taken back for", lost())
verdict(lost())

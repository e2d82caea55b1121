"""A share, rename or settlement that the client sent again on another peer takes effect a second time after a
partition, over later saved writes.
"""

# needs: time

import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import cluster, cut, heal, settle
from _peers import call, give_up, token
from _user import Cases, python_client, quote

retract = python_client()
peers = cluster()
urls = [peer["url"] for peer in peers]
cases = Cases()
ada, lee = token("ada"), token("Lee")
call(peers[0], token("bob"), "/me")


def create(**more):
    return retract.Client(urls, ada, patience=40).create("t", "Pay within 30 days.", **more)


shared, renamed, settled = create(authors=["ada", "bob"]), create(), create()
with settled.run("x") as run:
    run.replace("30", "60")
with retract.Client(urls, lee).document(settled.id).run("y") as other:
    other.replace("60 days", "60 business days")
settled.revert(run.id)
spot = settled.places().spots[0]
time.sleep(0.5)
cut(peers[:1], peers[1:])
for n in range(3):  # Work goes on at the peer that is cut off.
    call(peers[0], lee, f"/docs/{renamed.id}/edits", {"edits": [quote("Pay", "Pay %d" % n)], "wait_ms": 0})
work = [
    lambda: (shared.share(["ada"]), shared.amend_access(add=["bob"])),
    lambda: (renamed.rename("Draft"), renamed.rename("Final")),
    lambda: settled.undo(settled.settle(spot, "restore").revert),
]
with ThreadPoolExecutor(3) as pool:
    list(pool.map(lambda job: job(), work))
state = lambda: [shared.access().authors, renamed.read().title, len(settled.places().spots)]
before = state()
before == [["ada", "bob"], "Final", 1] or give_up(before)
heal()
settle(peers)
time.sleep(1)
for name, was, now in zip(
    ["removed and added again", "renamed twice", "places after a settlement and its undo"],
    before,
    state(),
    strict=False,
):
    cases.check(name, (was, now), was == now)
cases.end()

"""Keyed writes take effect once where some holders run the last release: in calm, on two peers at once, and on both sides of a cut."""
# needs: time, last

from concurrent.futures import ThreadPoolExecutor

import _cluster
from _cluster import FOUNDED, Peer, cut, heal, settle, text
from _peers import LAST, R, call, new, ok, token, until
from _user import Cases, quote

ADA, BOT, cases = token("ada"), token("bot", "agent"), Cases()


def mixed(old, count):
    FOUNDED.clear()
    peers = [Peer(f"m{len(_cluster.ALL)}") for _ in range(count)]
    for n, peer in enumerate(peers):
        peer.binary, peer.join = LAST if n >= count - old else R, peers
        peer.start()
    settle(peers)
    return peers


def saved(peer, path, body):
    """An earlier release may have to be asked again."""
    return until(lambda: (reply := call(peer, ADA, path + "?resent=true", body)[1]).get("saved") and reply, 30)


def story(peers, first, second):
    doc, _ = new(second, ADA, "Pay in 30 days.", replicas=len(peers))
    run = ok(second, BOT, doc + "/edits", {"edits": [quote("30", "60")]})["run"]
    ok(second, BOT, f"{doc}/runs/{run}/close", {})
    settle(peers)
    edit = lambda word: {"edits": [quote("days", f"{word} days")], "key": word, "wait_ms": 500}
    list(ThreadPoolExecutor().map(lambda peer: call(peer, ADA, doc + "/edits", edit("full")), peers))
    saved(first, doc + "/edits", edit("full"))
    cut([first], [peer for peer in peers if peer is not first])
    for route, body in ("/edits", edit("working")), ("/reverts", {"run": run, "key": "r", "wait_ms": 500}):
        call(first, ADA, doc + route, body)
        reply = saved(second, doc + route, body)
    saved(second, f"{doc}/reverts/{reply['revert']}/undo", {"key": "u"})
    heal()
    settle(peers)
    texts = {text(peer, doc) for peer in peers}
    return texts, texts == {"Pay in 60 full working days."}


for old, count in (1, 3), (2, 3), (3, 5):
    peers = mixed(old, count)
    for first, second in (peers[0], peers[-1]), (peers[-1], peers[0]):
        cases.check(f"{old} of {count} are old, and {first.name} is cut off", *story(peers, first, second))
    [peer.stop() for peer in peers]
cases.end()

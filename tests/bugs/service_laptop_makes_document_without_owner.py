"""An agent on a laptop makes a document whose list lacks the laptop's owner. Servers take no later edit of that from the
laptop, so it must be made on a server, and be refused while none is in reach.
"""

from _cluster import Peer, cluster, cut, heal, text
from _peers import call, token, until, verdict, wait_for

P, L, BOT = cluster(3), Peer("lap", "lee"), token("bot", "agent")
L.join = P
L.start()
is_ready = lambda: call(L, "", "/health")[1].get("ready")
wait_for(is_ready, 20, "the laptop is not ready")
new = lambda *authors: {"title": "t", "text": "Pay in 30 days.", "authors": authors, "wait_ms": 0}
cut([L], P)
wait_for(lambda: not is_ready(), 20, "the laptop is not cut off")
offline = [call(L, BOT, "/docs", new(*authors))[0] for authors in (["bob"], ["bob", "lee"])]
heal()
wait_for(is_ready, 20, "the laptop is not back")
keyed = {**new("bob"), "key": "k", "wait_ms": 2000}
made = until(lambda: (reply := call(L, BOT, "/docs", keyed)[1]).get("saved") and reply, 30)
print("offline:", offline, "| online:", made)
verdict(offline != [503, 202] or not made or text(P[0], "/docs/" + made["id"]) != "Pay in 30 days.")

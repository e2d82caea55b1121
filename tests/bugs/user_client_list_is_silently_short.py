"""The Python client's documents() drops the reply's `unreachable`, so a short list passes for the whole."""

import warnings

from _cluster import cluster
from _peers import give_up, token
from _user import Cases, python_client

retract = python_client()
peers = cluster(6, relayed=False)
ada = token("ada")
cases = Cases()
client = retract.Client(peers[5]["url"], ada)
made = {client.create("Lease %d" % n, "x").id for n in range(120)}
cases.check("control", len(made), {doc.id for doc in client.documents("Lease")} == made)
peers[5].stop()
listed = {doc.id for doc in retract.Client(peers[0]["url"], ada).documents("Lease")}
cases.check("one peer is down, which hides nothing", len(listed), listed == made)
for peer in peers[2:5]:
    peer.stop()
with warnings.catch_warnings(record=True) as told:
    warnings.simplefilter("always")
    try:
        listed = retract.Client(peers[0]["url"], ada).documents("Lease")
        found = {doc.id for doc in listed}
    except retract.RetractError as error:
        listed, found, told = None, set(), [error]
told = [it for it in told if getattr(it, "category", None) is not ResourceWarning] or getattr(
    listed, "unreachable", None
)
found != made or give_up("every document still had a replica in reach")
cases.check("four of six peers are down", "%d of %d listed, told: %s" % (len(found), len(made), bool(told)), bool(told))
cases.end()

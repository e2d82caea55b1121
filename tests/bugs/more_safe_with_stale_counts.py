"""The first Safe after a new disk gives counts from before the refill, such as 0 documents of 2,000."""

# needs: release

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from _cluster import cluster
from _peers import call, new, token, verdict, wait_for

peers = cluster(3, relayed=False)
ada, admin = token("ada"), token("ops", "admin")
wrong = []
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda i: new(peers[i % 3], ada, os.urandom(10_000).hex()), range(2000)))


def safe(peer):
    status, reply = call(peer, admin, "/cluster")
    return status == 200 and reply["safe"] and reply


wait_for(lambda: safe(peers[0]), 30, "never safe")
for peer in peers * 2:
    peer.stop()
    shutil.rmtree(peer.dir)
    peer.start()
    reply = wait_for(lambda: safe(peer), 60, "never safe again")
    counts = [reply["documents"], *(each["documents"] for each in reply["peers"])]
    if set(counts) != {2000}:
        wrong.append(counts)
print("Safe, with these counts for the cluster and its peers:", wrong)
verdict(wrong)

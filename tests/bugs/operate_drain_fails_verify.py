"""While a sound peer hands documents on (a drain or a join), `verify` says "the folder is damaged", and `backup` omits documents and exits 1.

CONTROL=1 leaves the drain out.
"""

# needs: release

import collections
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import ADMIN, cli, ready, safe, servers, start, terminate
from _peers import TMP, end, need, new, run, token

P = servers((1, 2, 3, 4))
tokens = [token(f"u{i}") for i in range(8)]
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda i: new(P[i % 4], tokens[i % 8], f"Doc {i}. " * 50), range(6000)))
safe(P[0], 4)
time.sleep(3)
p = P[3]
# Restoring puts each document in a snapshot, where those of an older peer are.
terminate(p)
need(run("backup", "--dir", p["dir"], TMP + "/first").returncode == 0, "no backup")
need(run("restore", "--dir", p["dir"], TMP + "/first").returncode == 0, "no restore")
start([p], P[:3])
ready(p)
safe(p, 4)
time.sleep(3)
counts, said, is_over = collections.Counter(), {}, False


def repeat(command):
    while not is_over:
        file = f"{TMP}/{os.urandom(4).hex()}"
        result = run(command, "--dir", p["dir"], *[file] * (command == "backup"))
        counts[command, result.returncode] += 1
        if result.returncode:
            said[command] = result.stderr.splitlines()[-2:]
        if os.path.exists(file):
            os.remove(file)


threads = [threading.Thread(target=repeat, args=(command,)) for command in ("verify", "backup") * 2]
[thread.start() for thread in threads]
try:
    time.sleep(4) if os.environ.get("CONTROL") else need(cli(P[0], ADMIN, "drain", "m4").returncode == 0, "no drain")
finally:
    is_over = True
[thread.join() for thread in threads]
need(run("verify", "--dir", p["dir"]).returncode == 0, "the folder is not sound at rest")
print("(command, exit): times", dict(counts), *said.items(), sep="\n")
end(" and ".join(said) + " failed on a sound folder" if said else "")

"""A first server is killed in its first start, before it has stored its roster. Its next start must still found the
cluster, and a start after a lost disk must not.
"""

# needs: cc

import os
import shutil

from _operate import KEY, end, health, kill, need, preload, run, server, start, until

DIES_AT_ITS_FIRST_SOCKET = preload("#include <signal.h>\nint listen(int s, int n) { return raise(SIGKILL); }")
for number, way in enumerate(["init", "found"], 1):
    P = server(number)
    if way == "found":
        run("found", "--dir", P["dir"])
    start([P], [], env=DIES_AT_ITS_FIRST_SOCKET)
    need(P["proc"].wait() == -9, "the first start was not killed")
    start([P], [])
    if not until(lambda P=P: health(P).get("ready"), 20):
        end(f"after `retract {way}` and a killed start: {health(P)}")
    tickets = [KEY + ".new-cluster", P["dir"] + "/new-cluster"]
    if not until(lambda tickets=tickets: not any(map(os.path.exists, tickets)), 60):
        end("the file that founds a cluster stays")
    kill(P)
    shutil.rmtree(P["dir"])
    start([P], [])
    if not until(lambda P=P: health(P).get("reason") == "cut_off", 20):
        end(f"after a lost disk: {health(P)}")
    kill(P)
end("")

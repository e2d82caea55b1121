"""As cluster_rebuild_stops_with_its_founder.py, but `--join` has host names, while `--listen` has addresses. The founder dies
before the last server starts. All the others then run and have all the backups, but none serves a restored document.

In the control `--join` spells each address as `--listen` does."""

# needs: time

import socket
import time

from _cluster import ADA, kill, ready, servers, start
from _peers import call, end, need, new, until
from _rebuild import back_up, new_cluster, restore

old = servers()
doc, _ = new(old[0], ADA, "Pay.")
backups = [back_up(old, n) for n in range(3)]
kill(*old)


def is_served(n, host):
    P, eve, _ = new_cluster(n)
    sockets = [socket.socket() for _ in P]
    # While these do not listen, a peer may take their ports, but the system hands them to nobody.
    for it in sockets:
        it.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        it.bind(("127.0.0.1", 0))
    ports = [it.getsockname()[1] for it in sockets]
    for p, port in zip(P, ports, strict=True):
        p["listen"] = f"127.0.0.1:{port}"
        restore(p, *backups)
    join = [{"listen": f"{host}:{port}"} for port in ports]
    start(P[:3], join)
    ready(*P[:3])
    time.sleep(3)
    kill(P[0])
    start(P[3:], join)
    ready(P[3])
    served = until(lambda: call(P[1], eve, doc)[0] == 200, 30)
    print(host, str(call(P[1], eve, doc))[:150])
    kill(*P[1:])
    return served


need(is_served(10, "127.0.0.1"), "the control")
end("" if is_served(20, "localhost") else "one dead machine keeps the restored documents from opening")

"""An edit is saved on a laptop and one server. The server dies, and the laptop gets a new disk and comes online. `drain` then gives the
server up with no flag, and `status` says Safe without the edit.

CONTROL=1 drains the laptop instead of replacing its disk: the server's drain is then refused.
"""

import contextlib
import os
import shutil
import socket
import threading
import time

from _cluster import ADA, ADMIN, cli, edit, kill, laptop, ready, safe, server, start, status, text_or_error
from _peers import end, need, new, ok, until

CUT = threading.Event()


def relay(p):
    """Peers dial this. During a cut, connections carry nothing more."""
    host, port = p["listen"].split(":")
    door = socket.create_server((host, 17302))
    spawn = lambda work, *args: threading.Thread(target=work, args=args, daemon=True).start()

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not CUT.is_set():
                sink.sendall(data)
        until(lambda: not CUT.is_set(), 60)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while near := door.accept()[0]:
            try:
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            spawn(pump, near, far), spawn(pump, far, near)

    spawn(accept)
    return {"listen": f"{host}:17302"}


P = [server(i) for i in (1, 2, 3, 4)]
DOORS = [relay(p) for p in P]
for p, door in zip(P, DOORS, strict=True):
    start([p], DOORS[:3], "--advertise", door["listen"])
safe(P[0], 4)
D, _ = new(P[0], ADA, "Pay in 30 days.")
safe(P[0], 4)
B = next(p for p in P if p["machine"] == ok(P[0], ADA, D)["replicas"][0]["machine"])
C = next(p for p in P if p is not B)
L, LEE = laptop(9, "lee")
start([L], [B])  # in the same office, so past the relay
ready(L)
need(cli(L, LEE, "pin", D[6:]).returncode == 0, "no pin")
time.sleep(4)
CUT.set()
code, reply = edit(L, LEE, D, "30", "60", wait_ms=1000)
need(code == 200 and reply["saved"], "the edit is not saved")
kill(B, L)
CUT.clear()
time.sleep(4)
need("30" in text_or_error(C, D), "the cut let the edit through")
if os.environ.get("CONTROL"):
    cli(C, ADMIN, "drain", L["machine"], "--no-wait", "--accept-loss")
else:
    shutil.rmtree(L["dir"])
    start([L], DOORS)
    ready(L)
time.sleep(3)
drain = cli(C, ADMIN, "drain", B["machine"], "--no-wait")
print("drain:", drain.returncode, drain.stdout, drain.stderr)
is_safe = until(lambda: status(C).get("safe"), 10)
print("safe:", bool(is_safe), text_or_error(C, D))
end("Safe without a saved edit, and nobody accepted a loss" if is_safe and "60" not in text_or_error(C, D) else "")

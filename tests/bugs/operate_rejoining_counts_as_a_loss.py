"""A machine that was drained in full, and joins again with an empty folder, is taken for a lost disk.

Every offline laptop with pins is then awaited: `status` is not Safe, and no sweep is `complete`.
In the control, the machine joins again on another address.
"""

# needs: time

import shutil
import time

from _cluster import cli, edit, init, kill, laptop, ready, safe, server, servers, start, status, terminate
from _peers import call, end, need, new, token, until


def story(has_same_address, n):
    key = init(f"key-{n}")
    admin = token("ops", "admin", key=key)
    P = servers(range(n + 1, n + 5), key, admin)
    L, lee = laptop(n + 9, "lee", key)
    start([L], P)
    ready(L)
    D, _ = new(P[0], lee, "Pay in 30 days.")
    need(edit(P[0], token("bot", "agent", key=key), D, "30", "60")[0] == 200, "no edit")
    need(cli(L, lee, "pin", D[6:]).returncode == 0, "no pin")
    safe(P[0], 4, admin)
    terminate(L)
    time.sleep(15)
    drained = cli(P[0], admin, "drain", P[3]["machine"])
    need(drained.returncode == 0 and "given up" not in drained.stderr, "no plain drain")
    terminate(P[3])
    safe(P[0], 3, admin)

    shutil.rmtree(P[3]["dir"])
    again = P[3] if has_same_address else server(n + 5, key=key, machine=P[3]["machine"])
    start([again], P[:3])
    ready(again)
    time.sleep(3)
    is_safe = until(lambda: status(P[0], admin).get("safe"), 25)
    print("the same address:" if has_same_address else "control:", cli(P[0], admin, "status").stdout.splitlines()[0])
    is_complete = call(P[0], admin, "/sweeps", {"author": "bot"})[1].get("complete")
    print("  a sweep is complete:", is_complete)
    kill(*P[:3], again)
    return is_safe and is_complete


need(story(False, 0), "the control is not Safe")
end("" if story(True, 10) else "a laptop is awaited although no server has lost anything")

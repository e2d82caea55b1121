"""A server's machine is suspended for 20 s, and wakes cut off from the other servers. All wall clocks are right throughout.
CASE=laptop (default): a laptop beside it takes the time that the server has lost for its own error. A resumed sweep takes back its later run.
CASE=marks: a token is revoked on that server, and its earlier work is marked for good.
CONTROL=1: the process is only stopped, so its steady clock goes on.
"""

# needs: cc, time

import os
import signal
import struct
import subprocess
import time

from _cluster import ADMIN, Peer, cluster, cut, heal, settle, text
from _faults import preload
from _peers import TMP, R, new, ok, token, verdict, wait_for

SLEEP_S, SLEPT = 20, open(TMP + "/slept", "wb", buffering=0)
SLEPT.write(bytes(8))
# CLOCK_MONOTONIC does not count the time for which a machine is suspended.
P = c, a, b = cluster(
    env=preload(
        "#include <time.h>\n#include <fcntl.h>\n#include <sys/mman.h>\nstatic volatile long *slept;"
        f'__attribute__((constructor)) static void map() {{ slept = mmap(0, 8, 1, 1, open("{SLEPT.name}", 0), 0); }}'
        "int clock_gettime(clockid_t c, struct timespec *t) { int r = syscall(SYS_clock_gettime, c, t);"
        " if (c == CLOCK_MONOTONIC && slept) t->tv_sec -= *slept; return r; }"
    )
)
ADA, EVE = token("ada"), token("eve")
doc, _ = new(a, ADA, "Pay in 30 days. The cap is low.")


def suspend(meanwhile, beside=()):
    settle(P)
    c.process.send_signal(signal.SIGSTOP)
    cut([c, *beside], [a, b])
    time.sleep(SLEEP_S / 2)
    result = meanwhile()
    time.sleep(SLEEP_S / 2)
    os.pwrite(SLEPT.fileno(), struct.pack("q", 0 if os.environ.get("CONTROL") else SLEEP_S), 0)
    c.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    return result


def edit(peer, who, find, replace, **more):
    return ok(peer, who, doc + "/edits", {"edits": [{"find": find, "replace": replace}], "wait_ms": 500, **more})


if os.environ.get("CASE") == "marks":
    run = ok(a, EVE, doc + "/runs", {"label": "work"})["run"]
    wait_for(lambda: edit(a, EVE, "Pay", "Remit", run=run)["saved"], 0, "not saved")
    saved = suspend(lambda: edit(a, EVE, "30", "60", run=run)["saved"])
    ok(c, ADMIN, "/tokens/revoke", {"token": EVE, "wait_ms": 300})
    time.sleep(2)
    heal()
    settle(P)
    for _ in range(2):
        time.sleep(2)
        marks = [[(it["why"], it["text"]) for it in ok(p, ADA, doc + "/places")["check"]] for p in P]
    print("saved:", saved, "marks:", marks)
    verdict(any(marks))

L = Peer("lap", "lee")
L.join = P
L.start()
pin = [R, "pin", doc[6:], "--url", L["url"], "--token", L.token]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
suspend(lambda: None, [L])
sweep = ok(a, ADA, "/sweeps", {"author": "lee", "wait_ms": 500})
time.sleep(5)
ok(L, L.token, f"{doc}/runs/{edit(L, L.token, 'low', 'high')['run']}/close", {"wait_ms": 500})
# The laptop asks the time every 30 s.
time.sleep(int(os.environ.get("CUT_S", "32")))
heal()
settle(P)
wait_for(lambda: "high" in text(a, doc), 30, "the laptop stays away")
time.sleep(3)
resumed = ok(a, ADA, f"/sweeps/{sweep['sweep']}/resume", {})
if "high" in text(a, doc) and [len(it["unsure"]) for it in resumed["docs"]] == [1]:
    resumed = ok(a, ADA, f"/sweeps/{sweep['sweep']}/resume", {"unsure": "leave"})
print("complete:", sweep["complete"], "resumed:", resumed["complete"], text(a, doc))
verdict("high" not in text(a, doc) or not resumed["complete"])

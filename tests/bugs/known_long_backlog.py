"""A one-core peer that missed a million changes needs over 5 s to catch up. Needs `retract-bench` beside $RETRACT."""

# needs: release, memory, quiet, speed
# open: known-17

import http.client
import os
import random
import signal
import subprocess
import time

from _cluster import ADMIN, cluster, settle, status
from _peers import KEY, KIDS, TMP, R, give_up, until, verdict

CHANGES, bench = int(os.environ.get("CHANGES", "1000000")), os.path.dirname(R) + "/retract-bench"
a, b, c = peers = cluster(3, "--grace", "1h", relayed=False)
common = ["--url", a["url"] + "," + b["url"], "--key", KEY, "--docs", TMP + "/docs.json"]
subprocess.run(
    [bench, "create", *common, "--count", "1000", "--mean-chars", "20000", "--replicas", "3"],
    check=False,
    capture_output=True,
).returncode == 0 or give_up("no documents")
settle(peers)
load = subprocess.Popen(
    [bench, "load", *common, "--rate", "20000", "--authors", "400", "--seconds", "900", "--ramp", "2", "--pipeline"],
    env={**os.environ, "TOKIO_WORKER_THREADS": "2"},
)
KIDS.append(load)


def changes():
    link = http.client.HTTPConnection(a["url"][7:])
    link.request("GET", "/metrics", headers={"Authorization": "Bearer " + ADMIN})
    return sum(
        int(line.split()[1])
        for line in link.getresponse().read().decode().splitlines()
        if line.startswith("retract_changes_")
    )


def cpu():
    return sum(map(int, open("/proc/%d/stat" % c.process.pid).read().rsplit(")")[1].split()[11:13])) / os.sysconf(
        "SC_CLK_TCK"
    )


time.sleep(8)
c.process.send_signal(signal.SIGSTOP)
first = changes()
until(lambda: changes() - first > CHANGES, 420, 1)
load.kill()
time.sleep(5)
missed = changes() - first
c.process.poll() is None or give_up(
    "the paused peer ended with %d: %s" % (c.process.returncode, open(c.dir + ".log").read()[-500:])
)
core = {random.choice(sorted(os.sched_getaffinity(0)))}
for thread in os.listdir("/proc/%d/task" % c.process.pid):
    os.sched_setaffinity(int(thread), core)
used, began = cpu(), time.time()
c.process.send_signal(signal.SIGCONT)
safe = until(lambda: status(a).get("safe"), 120, 0.25)
took, work = time.time() - began, cpu() - used
missed > CHANGES or give_up("only %d changes were written" % missed)
print("%d changes missed. Safe after %.1f s, with %.1f s of that peer's processor time." % (missed, took, work))
verdict(not safe or min(took, work) > 5)

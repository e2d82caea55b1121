"""When its terminal is closed, `retract up` leaves cluster.json, and commands then send a new token to whoever has the
port.
"""

import json
import os
import signal
import subprocess
import time

from _cluster import health
from _network import listener
from _peers import KIDS, TMP, R, call, end, need, run, until

folder = TMP + "/local"
up = subprocess.Popen([R, "up", "--dir", folder, "--port", "0", "--peers", "3"], stdout=subprocess.DEVNULL)
KIDS.append(up)
need(until(lambda: os.path.exists(folder + "/cluster.json"), 20), "no cluster")
first = json.load(open(folder + "/cluster.json"))["peers"][0]
env = {"USER": "ada", "RETRACT_DIR": folder}
need(until(lambda: run("status", env=env).returncode == 0, 10), "status does not work")
up.send_signal(signal.SIGHUP)
time.sleep(0.5)
up.kill()
up.wait()
need(until(lambda: not health(first).get("peers"), 10), "the peer runs on")
time.sleep(1)
seen = listener("127.0.0.1", int(first["url"].rsplit(":", 1)[1]))
run("status", env=env)
if not seen:
    end("")
KIDS.append(subprocess.Popen([R, "up", "--dir", folder, "--port", "0", "--peers", "3"], stdout=subprocess.DEVNULL))
time.sleep(1)
need(until(lambda: os.path.exists(folder + "/cluster.json"), 20), "no second start")
print(
    "the other program's token, once the cluster is back:",
    call(json.load(open(folder + "/cluster.json"))["peers"][0], seen[0], "/me"),
)
end("another program on the port was sent a token")

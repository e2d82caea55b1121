"""Clients of a server that is cut off from the other servers stay with it and save nothing, although they can reach two
replicas that could save.
"""

# needs: time

import subprocess
import time

from _cluster import cluster, cut, settle, text
from _live import Live
from _peers import R, call, new, ok, token, verdict

sick, b, c = peers = cluster(3)
ada = token("ada")
doc, _ = new(sick, ada, "Pay within 30 days.")
settle(peers)
live = Live(sick, doc, ada, timeout=3)
live.expect("welcome")
live.send({"open": {"n": 1, "automatic": True}})
live.expect("opened")
version = ok(sick, ada, doc)["version"]
time.sleep(0.5)
cut([sick], [b, c])
began = time.time()
live.send({"edit": {"n": 2, "base": version, "splices": [{"at": 11, "delete": 2, "insert": "60"}]}})
end = None
while not end and time.time() < began + 15:
    live.send({"ping": {}})
    try:
        while "pong" not in (message := live.next()) and not end:
            end = next(
                (k for k in ("elsewhere", "error", "closed") if k in message),
                "saved" if message.get("saved", {}).get("n") == 2 else None,
            )
    except OSError:
        end = "silence"
    time.sleep(0.2)
print(
    "after {:.0f} s the live client had: {}".format(time.time() - began, end or "no saved, and no hint to leave"),
    "| health:",
    call(sick, "", "/health")[1],
)
began = time.time()
command = subprocess.run(
    [R, "edit", doc[6:], "days", "weeks", "--url", ",".join(p["url"] for p in peers), "--token", ada],
    check=False,
    capture_output=True,
    text=True,
    timeout=90,
)
print(
    "`retract edit` with all three URLs: exit %d after %.0f s. %s"
    % (command.returncode, time.time() - began, (command.stdout + command.stderr).strip()[:200])
)
print("a healthy replica shows:", repr(text(b, doc)))
verdict(command.returncode != 0)  # the live client may rightly move by itself, so only the command is judged

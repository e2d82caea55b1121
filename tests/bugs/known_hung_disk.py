"""A live client of a server whose disk hangs gets pongs for ever, is never sent elsewhere, and saves nothing, while two
healthy replicas could.
"""

# needs: cc

import os
import subprocess
import time

from _cluster import cluster, settle
from _live import Live
from _peers import TMP, R, call, give_up, new, ok, token, verdict

flag, shim = TMP + "/hang", TMP + "/hang.so"
source = f"""#include <unistd.h>
#include <sys/syscall.h>
static int slow(long call, int fd) {{ while (access("{flag}", F_OK) == 0) usleep(20000); return syscall(call, fd); }}
int fsync(int fd) {{ return slow(SYS_fsync, fd); }}
int fdatasync(int fd) {{ return slow(SYS_fdatasync, fd); }}"""
subprocess.run(
    ["cc", "-shared", "-fPIC", "-x", "c", "-o", shim, "-"], check=False, input=source, text=True
).returncode == 0 or give_up("no C compiler")
sick, b, c = peers = cluster(3, relayed=False, env={"LD_PRELOAD": shim})
ada = token("ada")
doc, _ = new(sick, ada, "Pay within 30 days.")
settle(peers)
live = Live(sick, doc, ada, timeout=3)
live.expect("welcome")
live.send({"open": {"n": 1, "automatic": True}})
live.expect("opened")
version = ok(sick, ada, doc)["version"]
open(flag, "w").close()
began = time.time()
live.send({"edit": {"n": 2, "base": version, "splices": [{"at": 11, "delete": 2, "insert": "60"}]}})
end, heard = None, set()
while not end and time.time() < began + 25:
    live.send({"ping": {}})  # as the editor does. It leaves only on silence, an error, `elsewhere` or a close.
    try:
        while "pong" not in (message := live.next()) and not end:
            heard |= set(message)
            end = next(
                (k for k in ("elsewhere", "error", "closed") if k in message),
                "saved" if message.get("saved", {}).get("n") == 2 else None,
            )
    except OSError:
        end = "silence"
    time.sleep(0.2)
print(
    "after {:.0f} s the live client had: {}. It heard {} and pongs.".format(
        time.time() - began, end or "no saved, and no reason to leave", sorted(heard)
    )
)
print(
    "the sick peer's health:",
    call(sick, "", "/health")[1],
    "| a healthy replica saves:",
    ok(b, token("max"), doc + "/edits", {"edits": [{"find": "Pay", "replace": "Settle"}]})["saved"],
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
    % (command.returncode, time.time() - began, command.stderr.strip()[:160])
)
os.remove(flag)
verdict(not end or command.returncode != 0)

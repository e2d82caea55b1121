"""A backup leaves out the documents that its peer hands on while it runs, and exits 0."""

# needs: release

import contextlib
import os
import re
import signal
import subprocess
import tempfile
import time

from _cluster import ADA, ready, safe, server, servers, start, terminate
from _peers import KIDS, TMP, R, end, need, new, run, until

P = servers()
[new(P[0], ADA, os.urandom(150_000).hex()) for _ in range(60)]
safe(P[0], 3)
p = P[0]
number = lambda result: int(re.search(r"\d+", result or "0")[0])
# Restoring puts each document in a snapshot, where those of an older peer are.
run("backup", "--dir", p["dir"], TMP + "/first")
terminate(p)
need(number(run("restore", "--dir", p["dir"], TMP + "/first").stdout) == 60, "no restore")
start([p], P)
ready(p)
safe(p, 3)


def has_begun(folder):
    with contextlib.suppress(FileNotFoundError):
        return any(entry.stat().st_size > 1000 for entry in os.scandir(folder))


def paused_backup():
    """A backup that is paused soon after its first bytes, or None if this script was too slow to catch it there."""
    folder = tempfile.mkdtemp(dir=TMP)
    backup = subprocess.Popen([R, "backup", "--dir", p["dir"], folder + "/second"], stdout=subprocess.PIPE, text=True)
    KIDS.append(backup)
    while backup.poll() is None and not has_begun(folder):
        pass
    backup.send_signal(signal.SIGSTOP)  # The backup of a large peer takes this long by itself.
    return backup if backup.poll() is None else None


backup = need(until(paused_backup, 30), "the backup was too quick")
more = [server(i) for i in (4, 5, 6)]
start(more, P)
ready(*more)
safe(p, 6)
time.sleep(4)
backup.send_signal(signal.SIGCONT)
said = backup.communicate()[0]
print(f"The peer held 60 documents when the backup began, and three machines joined.\n{said}exit {backup.returncode}")
end("" if number(said) == 60 else "documents are missing")

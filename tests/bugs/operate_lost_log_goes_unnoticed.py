"""A document is saved on two machines. One of them dies, and the other loses its log files, as when someone frees a full disk
with `rm log-* witness-*`. That peer starts without a word about it, and lists are `whole` without the document.

CONTROL=1 deletes the whole folder instead, which is noticed.
"""

import glob
import os
import shutil
import signal
import time

from _cluster import ADA, kill, ready, safe, servers, start, tell, terminate
from _peers import call, end, need, new, run

P = A, B, C = servers()
new(A, ADA, "An older one.")
safe(A, 3)
time.sleep(3)
tell(signal.SIGSTOP, C)  # stands in for a partition
time.sleep(3)
code, made = call(A, ADA, "/docs", {"title": "Terms", "text": "Pay in 30 days."})
need(code == 201 and made["saved"], "not saved")
kill(A)
terminate(B)
tell(signal.SIGCONT, C)
if os.environ.get("CONTROL"):
    shutil.rmtree(B["dir"])
else:
    [os.remove(file) for file in glob.glob(B["dir"] + "/log-*") + glob.glob(B["dir"] + "/witness-*")]
    print("left:", sorted(os.listdir(B["dir"])))
start([B], P)
ready(B, C)
time.sleep(4)
page = call(C, ADA, "/docs")[1]
is_listed = made["id"] in [doc["id"] for doc in page["docs"]]
print("whole:", page["whole"], "unreachable:", page["unreachable"], "listed:", is_listed)
print("warnings:", [line for line in open(B["dir"] + ".log") if "damage" in line])
print("verify:", run("verify", "--dir", B["dir"]).stdout)
end("a whole list lacks a saved document" if page["whole"] and not is_listed else "")

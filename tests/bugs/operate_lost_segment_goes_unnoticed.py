"""A document is saved on two machines. One of them dies, and the other loses the oldest segment of its log, with its witness.
That peer starts without a word about it, and `verify` passes. No list may be `whole` without the document.
 NEWEST=1 deletes the newest instead.
"""

import glob
import os
import signal
import time

from _cluster import ADA, kill, ready, safe, servers, start, tell, terminate
from _peers import call, end, need, new, run, until

P = A, B, C = servers()
is_newest = bool(os.environ.get("NEWEST"))


def fill_a_segment():
    while not os.path.exists(B["dir"] + "/witness-0000000002"):
        new(B, ADA, os.urandom(50_000).hex())
    new(B, ADA, "The first in the second segment.")


if is_newest:
    fill_a_segment()
safe(A, 3)
time.sleep(3)
tell(signal.SIGSTOP, C)  # stands in for a partition
time.sleep(3)
code, made = call(A, ADA, "/docs", {"title": "Terms", "text": "Pay in 30 days."})
need(code == 201 and made["saved"], "not saved")
if not is_newest:
    time.sleep(3)
    fill_a_segment()
kill(A)
kill(B)
tell(signal.SIGCONT, C)
[os.remove(file) for file in glob.glob(B["dir"] + ("/*-000000000[2-9]" if is_newest else "/*-0000000001"))]
verified = run("verify", "--dir", B["dir"])
start([B], P)
ready(B, C)
time.sleep(4)
page = call(C, ADA, "/docs?limit=200")[1]
is_listed = made["id"] in [doc["id"] for doc in page["docs"]]
is_logged = until(lambda: "is missing, with every change" in open(B["dir"] + ".log").read(), 2)
print("whole:", page["whole"], "listed:", is_listed, "logged:", is_logged, "verify:", verified.stderr)
terminate(B)
if page["whole"] and not is_listed:
    end("a whole list lacks a saved document")
end("" if is_logged and verified.returncode == 1 else "the loss is not reported")

"""A bit flips in a log whose witness is gone. The peer mends the document, and `status` says Safe, but `backup` and `verify` go on
failing. They must fail only while another machine, which may have what was lost, is away.
"""

import os

from _cluster import ADA, edit, safe, servers, start, terminate, text_or_error
from _peers import TMP, end, need, new, run, until

P = A, B, C = servers()
D, _ = new(A, ADA, "Pay in 30 days.")
edit(A, ADA, D, "30", "sixtyish")
new(A, ADA, "A later one.")
safe(A, 3)
terminate(A, C)
with open(A["dir"] + "/log-0000000001", "r+b") as log:
    log.seek(need(log.read().find(b"sixtyish") + 1, "the edit is not in the log") - 1)
    log.write(b"r")
os.remove(A["dir"] + "/witness-0000000001")


def exits():
    backup = f"{TMP}/{os.urandom(4).hex()}"
    return [run("verify", "--dir", A["dir"]).returncode, run("backup", "--dir", A["dir"], backup).returncode]


start([A], P)
need(until(lambda: "sixtyish" in text_or_error(A, D), 30), "not mended")
if until(lambda: exits() != [1, 1], 3):
    end("verify or backup passes while a machine is away")
start([C], P)
safe(A, 3)
if not until(lambda: exits() == [0, 0], 20):
    end("backup and verify fail on a mended folder")
terminate(A)
start([A], P)
safe(A, 3)
end("" if exits() == [0, 0] else "they fail again after a restart")

"""An edit is damaged in the only copy. Once the document has a new snapshot, `verify` and `backup` exit with 0, though `status`
keeps the alarm. They must fail until the loss is accepted, and no longer.
"""

import glob
import os

from _cluster import ADA, ADMIN, cli, edit, ready, server, start, terminate
from _peers import TMP, call, end, need, new, run, until

P = [A := server(1)]
start(P, [])
ready(A)
D, _ = new(A, ADA, "Pay in 30 days.", wait_ms=0)
edit(A, ADA, D, "30", "sixtyish", wait_ms=1000)
terminate(A)
with open(A["dir"] + "/log-0000000001", "r+b") as log:
    log.seek(need(log.read().find(b"sixtyish") + 1, "the edit is not in the log") - 1)
    log.write(b"r")
start(P, [])
need(until(lambda: call(A, ADA, D)[1].get("lost_changes"), 30), "no alarm")


def exits():
    backup = f"{TMP}/{os.urandom(4).hex()}"
    return [run("verify", "--dir", A["dir"]).returncode, run("backup", "--dir", A["dir"], backup).returncode]


for _ in range(3):
    edit(A, ADA, D, "days.", "days." + os.urandom(200_000).hex(), wait_ms=0)
need(until(lambda: glob.glob(f"{A['dir']}/doc-{D[6:]}*"), 60), "no snapshot")
need(call(A, ADA, D)[1].get("lost_changes"), "the alarm has ended")
if until(lambda: exits() != [1, 1], 2):
    end("verify or backup passes a loss")
cli(A, ADMIN, "accept-loss", D[6:])
end("" if until(lambda: exits() == [0, 0], 60) else "verify or backup fails after the loss was accepted")

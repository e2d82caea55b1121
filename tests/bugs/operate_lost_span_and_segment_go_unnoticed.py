"""The oldest log segment is deleted with its witness and the file that names the log's ends. `verify` passes the folder."""

import glob
import os

from _cluster import ADA, kill, servers
from _peers import end, new, run

PEER = servers()[0]
while not os.path.exists(PEER["dir"] + "/witness-0000000002"):
    new(PEER, ADA, os.urandom(50_000).hex())
new(PEER, ADA, "The first in the second segment.")
kill(PEER)
[
    os.remove(file)
    for name in ("span-*", "log-0000000001", "witness-0000000001")
    for file in glob.glob(f"{PEER['dir']}/{name}")
]
end("the loss is not reported" if run("verify", "--dir", PEER["dir"]).returncode == 0 else "")

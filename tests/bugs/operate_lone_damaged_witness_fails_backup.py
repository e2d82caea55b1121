"""On a lone server, a bit flips in a log whose witness is gone. `verify` goes on failing after the loss is accepted."""

import os

from _cluster import ADA, ADMIN, cli, ready, server, start, terminate
from _peers import call, end, need, ok, run, until

PEER = server(1)
start([PEER], [PEER])
ready(PEER)
ids = [ok(PEER, ADA, "/docs", {"title": "t", "text": "Pay in 30 days.", "wait_ms": 100})["id"] for _ in range(2)]
for words in "sixtyish", "ninety":
    ok(PEER, ADA, f"/docs/{ids[0]}/edits", {"edits": [{"find": "days", "replace": words + " days"}], "wait_ms": 100})
terminate(PEER)
with open(PEER["dir"] + "/log-0000000001", "r+b") as log:
    log.seek(need(log.read().find(b"sixtyish") + 1, "the edit is not in the log") - 1)
    log.write(b"r")
os.remove(PEER["dir"] + "/witness-0000000001")
start([PEER], [PEER])
need(until(lambda: call(PEER, ADA, "/docs/" + ids[0])[1].get("lost_changes"), 60), "no alarm")
need(cli(PEER, ADMIN, "accept-loss", ids[0]).returncode == 0, "the loss was not accepted")
VERIFY = "verify", "--dir", PEER["dir"]
# The bytes may have held other documents too, and nobody has accepted that.
said = run(*VERIFY)
if said.returncode != 1 or "--accept-loss" not in said.stderr:
    end(f"verify names no way out: {said.stderr}")
if run(*VERIFY, "--accept-loss").returncode == 0:
    end("the folder of a running peer was written to")
# The document gets a new snapshot on another thread, which a stop does not wait for.
need(until(lambda: ids[0] not in run(*VERIFY).stderr, 60), "the document stays damaged")
terminate(PEER)
accepted = run(*VERIFY, "--accept-loss")
start([PEER], [PEER])
ready(PEER)
later = [accepted, run(*VERIFY), run("backup", "--dir", PEER["dir"], PEER["dir"] + ".backup")]
end("".join(it.stderr for it in later if it.returncode))

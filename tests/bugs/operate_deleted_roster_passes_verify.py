"""`verify` and `backup` exit with 0 on a server's folder whose roster was deleted, and that backup has lost the revocations.

In the control the folder is whole.
"""

import os

from _cluster import ADMIN, FOUNDED, kill, ready, safe, server, servers, start
from _peers import TMP, call, end, need, new, ok, run, token

P, eve = servers(), token("eve")
doc, _ = new(P[0], eve, "Pay in 30 days.")
need(not ok(P[0], ADMIN, "/tokens/revoke", {"token": eve})["unconfirmed"], "a server lacks the revocation")
safe(P[0], 3)
kill(*P)
os.remove(P[1]["dir"] + "/blob-roster")


def is_silently_lost(p, n):
    file, rebuilt = f"{TMP}/{n}.backup", [server(n + i) for i in range(3)]
    codes = [run("verify", "--dir", p["dir"]).returncode, run("backup", "--dir", p["dir"], file).returncode]
    codes.append(run("restore", "--dir", rebuilt[0]["dir"], file).returncode)
    FOUNDED.clear()
    start(rebuilt, rebuilt)
    ready(*rebuilt)
    code = call(rebuilt[0], eve, doc)[0]
    print(f"verify, backup and restore exit with {codes}, and the revoked token gets {code}")
    kill(*rebuilt)
    return not any(codes) and code != 401


need(not is_silently_lost(P[0], 10), "the control")
end("a deleted roster goes unnoticed" if is_silently_lost(P[1], 20) else "")

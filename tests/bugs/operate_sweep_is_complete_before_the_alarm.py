"""In the 3 to 4 s between meeting damage to every copy and raising the alarm, a sweep is `complete` without the damaged document."""

import glob
import time

from _cluster import ADA, edit, ready, safe, servers, start, terminate, text_or_error
from _peers import TMP, end, need, new, ok, run, token

P, BOT = servers(), token("bot", "agent")
D, _ = new(P[0], ADA, "Pay in 30 days, firstword.\nThe term is one year.\n")
r = ok(P[0], BOT, D + "/runs", {"label": "label"})["run"]
need(edit(P[0], BOT, D, "one year", "ROGUE years", run=r)[0] == 200, "not saved")
ok(P[0], BOT, f"{D}/runs/{r}/close", {})
safe(P[0], 3)
run("backup", "--dir", P[0]["dir"], TMP + "/b")
terminate(*P)
for p in P:
    with open(glob.glob(p["dir"] + "/log-*1")[0], "r+b") as log:
        log.seek(log.read().index(b"label"))
        log.write(b"#")
start(P, P)
ready(*P)
time.sleep(1)
listed, sweep = ok(P[0], ADA, "/docs"), ok(P[0], ADA, "/sweeps", {"author": "bot", "wait_ms": 1000})
terminate(P[0])
run("restore", "--dir", P[0]["dir"], TMP + "/b")
start(P[:1], P)
ready(P[0])
safe(P[0], 3)
wrong = []
if not listed["docs"] and not listed["unreachable"]:
    wrong.append(f"the list was empty, with nobody unreachable and whole: {listed['whole']}")
if sweep["complete"] and "ROGUE" in text_or_error(P[1], D):
    wrong.append(
        f"the sweep was complete with {len(sweep['docs'])} documents, and the text is {text_or_error(P[1], D)!r}"
    )
end("; ".join(wrong))

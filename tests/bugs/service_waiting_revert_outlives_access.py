"""A revert that is waiting for a change is still made after its token is revoked, or its author is removed from the
document.
"""

import time

from _cluster import kill, servers
from _peers import give_up, new, ok, token, verdict
from _probes import raw, text

a, b, c = servers()
ada, admin, bad = token("ada"), token("ops", "admin"), False
cases = []
for name in ("eve", "max", "kim"):  # Kim keeps her rights
    tok = token(name)
    ok(a, tok, "/me")
    doc, _ = new(a, ada, "Pay within 30 days.", authors=["ada", name])
    run = ok(c, ada, doc + "/runs", {"label": "Terms"})["run"]
    ok(c, ada, doc + "/edits", {"run": run, "edits": [{"find": "30", "replace": "60"}]})
    cases.append((name, tok, doc, run))
time.sleep(1)
kill(c)
time.sleep(0.5)  # the runs are open on c, so a revert has to wait for it
waiting = [raw(a, tok, doc + "/reverts", {"run": run, "wait_ms": 40_000}) for _, tok, doc, run in cases]
time.sleep(1)
print("Eve's token is revoked, saved:", ok(a, admin, "/tokens/revoke", {"token": cases[0][1]})["saved"])
print("Max is removed, saved:", ok(a, ada, cases[1][2] + "/share", {"authors": ["ada"]})["saved"])
if any("60" not in text(a, ada, doc) for _, _, doc, _ in cases):
    give_up("the reverts did not wait")
c.start()
for (name, _, doc, _), s in zip(cases, waiting, strict=False):
    reply = s.recv(9999).decode()
    now = text(a, ada, doc)
    print(f"{name}: {reply.split()[1]} {reply.splitlines()[-1][:110]} -> {now!r}")
    bad |= ("30" in now) != (name == "kim")
verdict(bad)

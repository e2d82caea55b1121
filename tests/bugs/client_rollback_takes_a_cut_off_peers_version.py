"""`retract rollback DOC sent` asks a cut-off peer what `sent` means, and then erases saved work on a healthy one."""

import subprocess

from _cluster import cluster, cut, settle, text
from _peers import R, call, give_up, new, ok, token, until, verdict, wait_for

peers, ada = cluster(), token("ada")
a, b, c = peers
RIGHT = "Pay in 45 days. The cap is 500."


def rolled_back(is_cut):
    doc, _ = new(b, ada, "Pay in 30 days. The cap is 500.")
    ok(b, ada, doc + "/exports", {"to": "Acme"})
    settle(peers)
    if is_cut:
        cut([a], [b, c])
        wait_for(lambda: call(a, ada, "/health")[1].get("ready") is False, 20, "the cut went unnoticed")
    ok(b, ada, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})
    ok(b, ada, doc + "/exports", {"to": "Acme"})
    ok(b, ada, doc + "/edits", {"edits": [{"find": "500", "replace": "900"}]})
    if not is_cut:
        settle(peers)
    line = [R, "rollback", doc[6:], "sent", "--url", ",".join(it["url"] for it in peers), "--token", ada]
    code = subprocess.run(line, check=False).returncode
    until(lambda: "900" not in text(b, doc), 5)
    print("exit", code, repr(text(b, doc)), flush=True)
    return code, text(b, doc)


if rolled_back(False) != (0, RIGHT):
    give_up("the control is wrong")
code, got = rolled_back(True)
verdict(code == 0 and got != RIGHT)

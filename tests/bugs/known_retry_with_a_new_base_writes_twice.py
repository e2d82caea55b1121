"""An agent's keyed edit gets 202 on a server that is cut off. It reads the document on another server, and retries with the same key
and that version as `base`. After the heal the words show twice with no mark. The control repeats the first `base`.
"""

import time

from _cluster import cluster, cut, heal, settle, text
from _keys import is_once_or_marked
from _peers import call, give_up, new, ok, token, verdict

ADA, BOT = token("ada"), token("bot", "agent")
a, b, c = P = cluster()


def count(reads_again):
    doc, _ = new(a, ADA, "Pay in 30 days.\nThe law of Ohio applies.\n")
    run = ok(a, BOT, doc + "/runs", {"label": "fees"})
    settle(P)
    edit = {"edits": [{"find": "days.", "replace": "days. A fee of $500 is due."}], "key": "add-fee", "run": run["run"]}
    cut([a], [b, c])
    ok(a, BOT, doc + "/edits", {**edit, "base": run["version"], "wait_ms": 300})
    ok(b, ADA, doc + "/edits", {"edits": [{"find": "Ohio", "replace": "Utah"}]})
    base = ok(b, BOT, doc)["version"] if reads_again else run["version"]
    status, _ = call(b, BOT, doc + "/edits?resent=true", {**edit, "base": base})
    heal()
    settle(P)
    time.sleep(3)
    marks = [it["why"] for it in ok(a, ADA, doc + "/places")["check"]]
    print(f"new base: {reads_again}, retry: {status}, {text(a, doc)!r}, marks: {marks}")
    return text(a, doc).count("$500"), is_once_or_marked(P, doc, "$500")


count(False) == (1, True) or give_up("the control is wrong")
verdict(not count(True)[1])

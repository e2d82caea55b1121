"""A restore is made in a run on an upgraded peer. One of the last release says that it has reverted that run, and the restore stands.

That release must also read the line end that an upgraded server keeps for words which raced their paragraph's deletion.
"""
# needs: last

import signal

from _cluster import cluster, settle, text
from _peers import LAST, new, ok, token, until, verdict

ADA, KIM = token("ada"), token("kim")
upgraded, _, old = P = cluster()
old.stop(signal.SIGTERM)
old.binary = LAST
old.start()
settle(P)


def comes_to(wanted: str) -> bool:
    return until(lambda: {text(peer, doc) for peer in P} == {wanted}, 30)


doc, original = new(upgraded, ADA, "Pay in 30 days.\nLaw.\n")
base = ok(upgraded, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["version"]
run = ok(upgraded, ADA, doc + "/runs", {"label": "Restore"})["run"]
ok(upgraded, ADA, doc + "/edits", {"edits": [{"restore": original}], "base": base, "run": run})
ok(upgraded, ADA, f"{doc}/runs/{run}/close", {})
settle(P)
ok(old, ADA, doc + "/reverts", {"run": run})
if not comes_to("Pay in 60 days.\nLaw.\n"):
    verdict(True)
base = ok(upgraded, ADA, doc)["version"]
ok(old, ADA, doc + "/edits", {"base": base, "edits": [{"at": 0, "delete": 16, "insert": ""}]})
ok(upgraded, KIM, doc + "/edits", {"base": base, "edits": [{"at": 15, "delete": 0, "insert": " Or sooner."}]})
verdict(not comes_to(" Or sooner.\nLaw.\n"))

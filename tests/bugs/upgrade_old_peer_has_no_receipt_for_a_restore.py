"""A keyed restore is saved on an upgraded server. Its retry on one of the last release gets 404, not the receipt."""

# needs: last

import signal

from _cluster import cluster, settle
from _peers import LAST, call, new, ok, token, verdict

ADA = token("ada")
upgraded, _, old = P = cluster()
old.stop(signal.SIGTERM)
old.binary = LAST
old.start()
settle(P)
doc, _ = new(upgraded, ADA, "Pay in 30 days.\n")
base = ok(upgraded, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["version"]
body = {"base": base, "edits": [{"restore": "original"}], "key": "k"}
first = ok(upgraded, ADA, doc + "/edits", body)
settle(P)
verdict(call(old, ADA, doc + "/edits?resent=true", body)[1].get("change") != first["change"])

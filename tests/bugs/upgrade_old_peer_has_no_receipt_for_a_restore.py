"""A keyed restore is saved on an upgraded server. Its retry on one of release e710879b gets 404, not the receipt."""

# open: operator-4
# needs: e710879b

import os
import signal

import _known
from _known import cluster, settle
from _peers import call, new, ok, token, verdict

ADA = token("ada")
upgraded, _, old = P = cluster()
old.stop(signal.SIGTERM)
_known.R = os.environ["RETRACT_E710879B"]
old.start()
settle(P)
doc, _ = new(upgraded, ADA, "Pay in 30 days.\n")
base = ok(upgraded, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["version"]
body = {"base": base, "edits": [{"restore": "original"}], "key": "k"}
first = ok(upgraded, ADA, doc + "/edits", body)
settle(P)
verdict(call(old, ADA, doc + "/edits?resent=true", body)[1].get("change") != first["change"])

"""A keyed restore is saved on a server of the last release. Its retry on an upgraded one gets 409 `key_reused`, not the receipt.

The control is a keyed quote.
"""

# needs: last

import signal

from _cluster import cluster, settle
from _peers import LAST, call, give_up, new, ok, token, verdict

ADA = token("ada")
upgraded, _, old = P = cluster()
old.stop(signal.SIGTERM)
old.binary = LAST
old.start()
settle(P)


def is_refused(edit):
    doc, _ = new(old, ADA, "Pay in 30 days.\n")
    base = ok(old, ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["version"]
    body = {"base": base, "edits": [edit], "key": "k"}
    first = ok(old, ADA, doc + "/edits", body)
    settle(P)
    status, retry = call(upgraded, ADA, doc + "/edits?resent=true", body)
    print(edit, status, retry.get("error"))
    return retry.get("change") != first["change"]


if is_refused({"find": "60", "replace": "30"}):
    give_up("the control")
verdict(is_refused({"restore": "original"}))

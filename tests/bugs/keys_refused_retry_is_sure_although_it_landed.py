"""A keyed write lands, and its author is then taken off the document. The retry is refused, and not called uncertain."""

import sys

from _cluster import cluster, settle
from _peers import ROOT, call, new, ok, token
from _user import Cases

sys.path.insert(0, str(ROOT / "clients/python/src"))
import retract

peers, cases = cluster(3, relayed=False), Cases()
ada, ben = token("ada"), token("ben")
doc, _ = new(peers[0], ada, "Pay within 30 days.\n")
run = retract.Client(peers[0]["url"], ben).document(doc.split("/")[-1]).run("Terms")
run.replace("30", "45", key="k")
ok(peers[0], ada, doc + "/share", {"authors": ["ada"]})
settle(peers)
for key, is_uncertain in (("k", True), ("new", False)):
    try:
        cases.check(key, run.replace("30", "45", key=key), False)
    except retract.Refused as error:
        cases.check(key, (error.code, error.uncertain), error.uncertain == is_uncertain)
for query, is_uncertain in (("?resent=true", True), ("", None)):
    error = call(peers[1], ben, doc + "/edits" + query, {"edits": [{"find": "30", "replace": "60"}], "key": "e"})[1][
        "error"
    ]
    cases.check("over HTTP " + query, error, error.get("uncertain") == is_uncertain)
cases.end()

"""On a folder of release ab9a881, a revert still forms sums that nobody wrote. Needs that release's binary in
$RETRACT_OLD.
"""

# needs: old

import os
import sys

import _peers
from _peers import KIDS, TMP, R, new, ok, token, up, verdict

OLD = os.environ.get("RETRACT_OLD") or (print("set RETRACT_OLD") or sys.exit(2))
_peers.R = OLD
a = up()[0]
ada, bot = token("ada"), token("bot", "agent")
cases = []
for start, written, old, typed in (
    ("$250,000", "$1,000", " now", ",000 now"),
    ("$500,000", "$750,000", "$", "£"),
    ("30 days", "2 months", "2", "3"),
):
    doc, _ = new(a, ada, f"Pay {start} now.")
    run = ok(a, bot, doc + "/edits", {"edits": [{"find": start, "replace": written}]})["run"]
    seen = ok(a, ada, doc)
    at = seen["text"].index(old)
    edit = (
        {"at": at, "delete": 0, "insert": typed[: -len(old)]}
        if typed.endswith(old)
        else {"at": at, "delete": len(old), "insert": typed}
    )
    ok(a, ada, doc + "/edits", {"base": seen["version"], "edits": [edit]})
    cases.append((doc, run, ok(a, ada, doc)["text"]))
KIDS[0].terminate()
KIDS[0].wait()
os.path.exists(TMP + "/cluster.json") and os.remove(TMP + "/cluster.json")
_peers.R = R
a = up()[0]
rita = token("rita")
bad = False
for doc, run, before in cases:
    report = ok(a, rita, doc + "/reverts", {"run": run, "include_unseen": True})
    end = ok(a, rita, doc)["text"]
    print(
        "{!r} becomes {!r} | kept {} | check {}".format(
            before, end, [x["kind"] for x in report["kept"]], [x["why"] for x in report["check"]]
        )
    )
    bad |= end != before  # rule 3: a changed value stays whole
verdict(bad)

"""On a peer that has not heard of its revocation, a token accepts a run and shares a colleague's internal comment. After the heal both
count with no mark, so the next export sends the comment and the run's words to the other side without a warning.
"""

# needs: time

import base64
import io
import time
import zipfile

from _cluster import ADMIN, cluster, cut, heal, settle
from _peers import call, give_up, new, ok, token, until, verdict, wait_for

P = a, b, c = cluster(3)
ada, bot = token("ada"), token("bot", "agent")


def goes_unnoticed(name, only_renames):
    eve = token(name)
    doc, _ = new(a, ada, "Pay within 30 days.\n\nLiability is capped.\n")
    agree = lambda: wait_for(
        lambda: len({call(p, ada, doc)[1].get("version") for p in P}) == 1, 30, "the copies differ"
    )
    run = ok(a, bot, doc + "/edits", {"edits": [{"find": "capped", "replace": "unlimited"}]})["run"]
    note = ok(a, ada, doc + "/comments", {"find": "30", "text": "We would go to 90."})["comment"]
    agree()
    version = ok(c, eve, doc)["version"]
    cut([c], [a, b])
    ok(a, ADMIN, "/tokens/revoke", {"token": eve, "wait_ms": 500})
    time.sleep(3)
    if only_renames:
        ok(c, eve, doc + "/rename", {"title": "Other", "wait_ms": 0})
    else:
        ok(c, eve, f"{doc}/runs/{run}/accept", {"previewed": version, "wait_ms": 0})
        ok(c, eve, f"{doc}/comments/{note}/share", {"shared": True, "wait_ms": 0})
    heal()
    settle(P)
    agree()
    marks = until(lambda: [it["why"] for it in ok(a, ada, doc + "/places")["check"]], 10 if only_renames else 2)
    sent = ok(a, ada, doc + "/exports", {"to": "Acme"})
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(sent["docx"])))
    review, leaks = (
        ok(a, ada, f"{doc}/runs/{run}")["review"],
        any(b"go to 90" in file.read(it) for it in file.namelist()),
    )
    warnings = [it["kind"] for it in sent["warnings"]]
    print(f"marks {marks}, the run is {review}, the comment is sent: {leaks}, warnings {warnings}")
    return not marks if only_renames else not marks and not warnings and (leaks or review == "accepted")


if goes_unnoticed("eve", True):
    give_up("the control")
verdict(goes_unnoticed("mallory", False))

"""An edit that only deletes is planned on the event loop, however long it is. So deleting a schedule in which an agent has changed
many words, or restoring a version from before it, stops the whole peer for seconds.
"""

# needs: release

from _peers import call, give_up, new, ok, token, up, verdict
from _probes import Watch
from _scale import prose, rework

p = up()[0]
ada, bot = token("ada"), token("bot", "agent")
TERMS, SCHEDULE = "Pay.\n\n", prose(260_000)
SHORT_LINES = prose(55_000).replace(" b", ".\nB").replace(" c", ".\nC")


def held(name, edit, schedule=SCHEDULE, runs=3):
    doc, version = new(p, ada, TERMS)
    ok(p, ada, doc + "/edits", {"base": version, "edits": [{"at": len(TERMS), "delete": 0, "insert": schedule}]})
    for _ in range(runs):
        rework(p, bot, doc, 2000, 1)
    seen = ok(p, ada, doc)
    with Watch(p) as watch:
        request = {"base": seen["version"], "edits": [edit(len(seen["text"]) - len(TERMS))]}
        status, _ = call(p, ada, doc + "/edits", request)
    print(f"{name}: {status}, {watch}")
    return watch.work > 0.4 or status == 0


if held("replaced by one letter", lambda size: {"at": len(TERMS), "delete": size, "insert": "x"}):
    give_up("the control")
delete = lambda size: {"at": len(TERMS), "delete": size, "insert": ""}
deletion = held("deleted", delete) | held("a shorter one deleted", delete, SHORT_LINES, 5)
verdict(held("restored", lambda _: {"restore": "original"}) or deletion)

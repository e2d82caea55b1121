"""A lawyer reads an agent's `is not liable`. The agent withdraws `not`, a colleague takes the run back, and then the lawyer accepts
what she read. Once the revert is undone, `is liable` counts as accepted by her, and a sparing sweep spares the passage.

In the control nobody takes the run back."""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, KIM, BOT = token("ada"), token("kim"), token("bot", "agent")
TEXT = "The Supplier pays for delay.\n"
p = cluster(relayed=False)[0]


def is_open(with_revert):
    doc, _ = new(p, ADA, TEXT)
    run = ok(p, BOT, doc + "/runs", {})["run"]
    for old, words in (("pays", "is liable"), ("is liable", "is not liable")):
        last = ok(p, BOT, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": words}]})["change"]
    read = ok(p, ADA, doc)
    ok(p, BOT, doc + "/edits/undo", {"first": last, "last": last})
    revert = with_revert and ok(p, KIM, doc + "/reverts", {"run": run})["revert"]
    ok(p, ADA, f"{doc}/runs/{run}/accept", {"previewed": read["version"]})
    if revert:
        ok(p, KIM, f"{doc}/reverts/{revert}/undo", {})
    review, shown = ok(p, ADA, f"{doc}/runs/{run}")["review"], text(p, doc)
    ok(p, ADA, "/sweeps", {"author": "bot", "spare_accepted": True})
    print(f"read {read['text']!r}, {shown!r} is {review}, swept to {text(p, doc)!r}")
    return (review, text(p, doc)) == ("open", TEXT)


if not is_open(False):
    give_up("the control")
verdict(not is_open(True))

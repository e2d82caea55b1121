"""An agent adds a word, and Lee deletes that line. Kim reverts the agent with `original`, which brings the line back.
The comparison has a hunk for that with no `by`.

In the control Kim reverts Lee's deletion.
"""

from _cluster import cluster
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
a = cluster()[0]


def is_nameless(original):
    doc = new(a, ADA, "Pay in 30 days.\nSend it by post.\n")[0]
    made = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30 days", "replace": "30 working days"}]})
    struck = ok(a, LEE, doc + "/edits", {"base": made["version"], "edits": [{"at": 0, "delete": 24}]})
    before = ok(a, KIM, doc)["version"]
    choice = {"run": made["run"], "contested": "original", "previewed": before}
    step = ok(a, KIM, doc + "/reverts", choice if original else {"run": struck["run"]})
    names = []
    # The revert, its undo, and the undo of that
    for _ in range(3):
        hunks = ok(a, KIM, f"{doc}/changes?since={before}")["hunks"]
        names.append({tuple(by["run"] for by in it.get("by", [])) for it in hunks} == {(step["revert"],)})
        before, step = step["version"], ok(a, KIM, f"{doc}/reverts/{step['revert']}/undo", {})
    print(names)
    return not all(names)


if is_nameless(False):
    give_up("the control")
verdict(is_nameless(True))

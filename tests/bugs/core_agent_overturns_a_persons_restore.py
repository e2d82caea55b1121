"""An agent takes back its edit and undoes that. Kim restores the version in between, which lacks the edit. The agent, who
is no reviewer, undoes its undo and then undoes that. Its edit is back, although Kim's restore stands. So it is after a second undo
of its revert, or of a new one.

In the control Kim reverts the run.
"""

from _cluster import cluster, text
from _peers import call, give_up, new, ok, token, verdict

ADA, BOT, KIM = token("ada"), token("bot", "agent"), token("kim")
a = cluster()[0]


def is_back(restores, way=0):
    doc = new(a, ADA, "Pay in 30 days.\n")[0]
    run = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "900"}]})["run"]
    ok(a, BOT, f"{doc}/runs/{run}/close", {})
    revert = ok(a, BOT, doc + "/reverts", {"run": run})
    step = ok(a, BOT, f"{doc}/reverts/{revert['revert']}/undo", {})
    if restores:
        kims = ok(a, KIM, doc + "/edits", {"base": step["version"], "edits": [{"restore": revert["version"]}]})
    else:
        kims = ok(a, KIM, doc + "/reverts", {"run": run})
    if "900" in text(a, doc):
        give_up("Kim's step")
    if way:
        step = revert if way == 1 else ok(a, BOT, doc + "/reverts", {"run": run})
    for _ in range(1 if way else 2):
        status, reply = call(a, BOT, f"{doc}/reverts/{step['revert']}/undo", {})
        step = reply if status == 200 else step
        state = kims.get("revert") and ok(a, KIM, f"{doc}/reverts/{kims['revert']}")["state"]
        print(status, repr(text(a, doc)), "Kim's step:", state)
    return "900" in text(a, doc)


if is_back(False):
    give_up("the control")


def is_kept_from_its_own():
    """Her restore brought the edit back, so a later revert is the agent's own."""
    doc = new(a, ADA, "Pay in 30 days.\n")[0]
    made = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "900"}]})
    ok(a, BOT, f"{doc}/runs/{made['run']}/close", {})
    toggle = lambda: call(
        a, BOT, f"{doc}/reverts/{ok(a, BOT, doc + '/reverts', {'run': made['run']})['revert']}/undo", {}
    )
    toggle()
    base = ok(a, BOT, doc + "/reverts", {"run": made["run"]})["version"]
    ok(a, KIM, doc + "/edits", {"base": base, "edits": [{"restore": made["version"]}]})
    return toggle()[0] != 200 or "900" not in text(a, doc)


verdict(any([is_back(True, way) for way in range(3)] + [is_kept_from_its_own()]))

"""An agent takes back its edit, Kim brings that back and accepts it. The agent sweeps itself with `spare_accepted`. That
changes no text but ends the acceptance, so the sweep's keyed retry takes back the accepted edit.

In the control Kim sends the sweep.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, KIM = token("ada"), token("kim")
a = cluster()[0]


def is_taken(name, by_itself):
    bot, doc = token(name, "agent"), new(a, ADA, "Pay in 30 days.\n")[0]
    made = ok(a, bot, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})
    run = f"{doc}/runs/{made['run']}"
    ok(a, bot, run + "/close", {})
    revert = ok(a, bot, doc + "/reverts", {"run": made["run"]})
    ok(a, KIM, f"{doc}/reverts/{revert['revert']}/undo", {})
    ok(a, KIM, run + "/accept", {"previewed": ok(a, KIM, doc)["version"]})
    for _ in range(2):
        sweep = ok(a, bot if by_itself else KIM, "/sweeps", {"author": name, "spare_accepted": True, "key": name})
        print(name, sweep["complete"], repr(text(a, doc)), ok(a, KIM, run)["review"])
    return "60" not in text(a, doc)


if is_taken("control", False):
    give_up("the control")
verdict(is_taken("bot", True))

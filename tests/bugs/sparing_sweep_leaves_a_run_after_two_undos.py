"""An agent reverts its second run, and Lee takes back the agent. Kim undoes both, and the first run is accepted. A sparing sweep
of Kim leaves the second, which nobody accepted. In the control the sweep spares nothing."""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

LEE = token("lee")
a = cluster()[0]


def is_left(name, spares):
    kim, bot, runs = token(name), token(name + "bot", "agent"), []
    doc = new(a, LEE, "Pay in 30 days.\nThe law is English.\n")[0]
    for find, replace in ("30", "45"), ("English", "Swiss"):
        runs.append(ok(a, bot, doc + "/runs", {})["run"])
        ok(a, bot, doc + "/edits", {"run": runs[-1], "edits": [{"find": find, "replace": replace}]})
    own = ok(a, bot, doc + "/reverts", {"run": runs[1]})["revert"]
    for revert in ok(a, LEE, doc + "/reverts", {"author": name + "bot"})["revert"], own:
        ok(a, kim, f"{doc}/reverts/{revert}/undo", {})
    ok(a, LEE, f"{doc}/runs/{runs[0]}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    ok(a, LEE, "/sweeps", {"author": name, "spare_accepted": spares})
    print(repr(text(a, doc)))
    return "Swiss" in text(a, doc)


if is_left("kim1", False):
    give_up("the control")
verdict(is_left("kim2", True))

"""An agent has two runs. Lee takes back the agent, and Kim undoes that. The first run is accepted, and the second is taken back
again. A sparing sweep of Kim brings the second back, though nobody accepted it, and it shows neither before nor after a plain sweep.

In the control the sweep spares nothing.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

LEE = token("lee")
a = cluster()[0]


def story(name, by_itself, spares):
    kim, bot, runs = token(name), token(name + "bot", "agent"), []
    doc = new(a, LEE, "Pay in 30 days.\nThe law is English.\n")[0]
    for find, replace in ("30", "45"), ("English", "Swiss"):
        runs.append(ok(a, bot, doc + "/runs", {})["run"])
        ok(a, bot, doc + "/edits", {"run": runs[-1], "edits": [{"find": find, "replace": replace}]})
    if by_itself:
        ok(a, bot, doc + "/reverts", {"run": runs[1]})
    revert = ok(a, LEE, doc + "/reverts", {"author": name + "bot"})["revert"]
    ok(a, kim, f"{doc}/reverts/{revert}/undo", {})
    ok(a, LEE, f"{doc}/runs/{runs[0]}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    if not by_itself:
        ok(a, kim, doc + "/reverts", {"run": runs[1]})
    before, reply = text(a, doc), ok(a, LEE, "/sweeps", {"author": name, "spare_accepted": spares})
    print(by_itself, spares, reply["complete"], repr(before), repr(text(a, doc)))
    return "Swiss" not in before and "Swiss" in text(a, doc)


if story("kim1", True, False) | story("kim2", False, False):
    give_up("the control")
verdict(story("kim3", True, True) | story("kim4", False, True))

"""Lee reverts an agent's run. Kim undoes that, and restores the version that the agent had left. Lee accepts the run.
A sweep of Kim with `spare_accepted` takes the accepted edit out.

In the controls Kim only undoes, or only restores.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

BOT, LEE = token("bot", "agent"), token("lee")
a = cluster()[0]


def story(name, undoes, restores):
    kim, doc = token(name), new(a, LEE, "Pay in 30 days.\nThe law is English.\n")[0]
    made = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})
    revert = ok(a, LEE, doc + "/reverts", {"run": made["run"]})["revert"]
    if undoes:
        ok(a, kim, f"{doc}/reverts/{revert}/undo", {})
    ok(a, LEE, doc + "/edits", {"edits": [{"find": "English", "replace": "Swiss"}]})
    if restores:
        ok(a, kim, doc + "/edits", {"base": ok(a, LEE, doc)["version"], "edits": [{"restore": made["version"]}]})
    run = f"{doc}/runs/{made['run']}"
    ok(a, LEE, run + "/accept", {"previewed": ok(a, LEE, doc)["version"]})
    if "45" not in text(a, doc) or ok(a, LEE, run + "/passages")["passages"][0]["review"] != "accepted":
        give_up("the acceptance")
    reply = ok(a, LEE, "/sweeps", {"author": name, "spare_accepted": True})
    print(undoes, restores, reply["complete"], repr(text(a, doc)))
    return "45" not in text(a, doc)


controls = story("kim1", True, False), story("kim2", False, True)
bad = story("kim3", True, True)
if any(controls):
    give_up("the control")
verdict(bad)

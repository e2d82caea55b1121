"""Kim takes back an agent, and then takes back herself, so its two edits stand again. Lee accepts one. A sweep of Kim leaves
both, as they stood before her steps. With `spare_accepted` it takes the agent's other edit.

In the controls nothing is accepted, or the sweep does not spare.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

BOT, LEE = token("bot", "agent"), token("lee")
BOTH = "Pay in 45 days.\nThe law is Swiss.\n"
a = cluster()[0]


def story(name, accepts, spares):
    kim, doc = token(name), new(a, LEE, "Pay in 30 days.\nThe law is English.\n")[0]
    runs = [ok(a, BOT, doc + "/runs", {"label": label})["run"] for label in "ab"]
    for run, (old, word) in zip(runs, [("30", "45"), ("English", "Swiss")], strict=True):
        ok(a, BOT, doc + "/edits", {"run": run, "edits": [{"find": old, "replace": word}]})
    ok(a, kim, doc + "/reverts", {"author": "bot"})
    ok(a, kim, doc + "/reverts", {"author": name})
    if text(a, doc) != BOTH:
        give_up("Kim's steps")
    if accepts:
        ok(a, LEE, f"{doc}/runs/{runs[0]}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    reply = ok(a, LEE, "/sweeps", {"author": name, "spare_accepted": spares})
    print(accepts, spares, reply["complete"], repr(text(a, doc)))
    return text(a, doc) != BOTH


if story("kim1", True, False) or story("kim2", False, True):
    give_up("the control")
verdict(story("kim3", True, True))

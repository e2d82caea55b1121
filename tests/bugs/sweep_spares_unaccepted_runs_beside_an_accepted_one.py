"""Lee takes back an agent's two runs, Kim undoes that, and Lee accepts one. A sparing sweep of Kim says `complete`, lists nothing,
and leaves the unaccepted run in force too.

In the control each run has its own revert and undo.
"""

# open: fixes-4

from _known import cluster, give_up, text
from _peers import new, ok, token, verdict

BOT, LEE = token("bot", "agent"), token("lee")
a = cluster()[0]


def stays(name, is_one_step):
    doc, runs = new(a, LEE, "Pay in 30 days.\nThe law is English.\n")[0], []
    for old, word in ("30", "45"), ("English", "Swiss"):
        runs.append(ok(a, BOT, doc + "/runs", {})["run"])
        ok(a, BOT, doc + "/edits", {"run": runs[-1], "edits": [{"find": old, "replace": word}]})
    for body in [{"author": "bot"}] if is_one_step else [{"run": run} for run in runs]:
        ok(a, token(name), f"{doc}/reverts/{ok(a, LEE, doc + '/reverts', body)['revert']}/undo", {})
    ok(a, LEE, f"{doc}/runs/{runs[0]}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    reply = ok(a, LEE, "/sweeps", {"author": name, "spare_accepted": True})
    print(name, "complete:", reply["complete"], "documents:", len(reply["docs"]), repr(text(a, doc)))
    return text(a, doc) != "Pay in 45 days.\nThe law is English.\n"


if stays("control", False):
    give_up("the control")
verdict(stays("kim", True))

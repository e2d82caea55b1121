"""Kim takes back an agent, and Lee does too. Kim's undo brings all of the work back, but Lee's take-back still reads `reverted`,
with no `undone_by`.

In the control Lee reverts the edit as a span.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

BOT, KIM, LEE = token("bot", "agent"), token("kim"), token("lee")
a = cluster()[0]


def is_false(spares, is_span=False):
    def edit(old, word):
        return ok(a, BOT, doc + "/edits", {"edits": [{"find": old, "replace": word}]})

    doc, body = new(a, LEE, "Pay in 30 days.\nThe law is English.\n")[0], {"author": "bot", "spare_accepted": spares}
    run = edit("English", "Swiss")["run"]
    ok(a, LEE, f"{doc}/runs/{run}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    last = edit("30", "900")["change"]
    ok(a, BOT, f"{doc}/runs/{run}/close", {})
    first = ok(a, KIM, doc + "/reverts", body)["revert"]
    second = ok(a, LEE, doc + "/reverts", {"first": last, "last": last} if is_span else body)["revert"]
    ok(a, KIM, f"{doc}/reverts/{first}/undo", {})
    receipt = ok(a, LEE, f"{doc}/reverts/{second}")
    print(spares, is_span, receipt["state"], "undone_by:", bool(receipt.get("undone_by")), repr(text(a, doc)))
    return "900" in text(a, doc) and receipt["state"] == "reverted"


if is_false(True, is_span=True):
    give_up("the control")
verdict(is_false(True) | is_false(False))

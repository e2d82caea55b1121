"""Kim restores a version and undoes that. Lee reverts a span or a passage. Kim redoes her restore and undoes that at once.
The text is not as it was before her redo: what Lee took back is there again.

In the control Lee names the run by its ID.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
a = cluster()[0]


def is_lifted(how):
    def undo(step):
        return ok(a, KIM, f"{doc}/reverts/{step['revert']}/undo", {})

    doc = new(a, ADA, "Pay in 30 days.\nSend it by post.\n")[0]
    made = ok(a, BOT, doc + "/edits", {"edits": [{"find": "30", "replace": "900"}]})
    run, span = {"run": made["run"]}, {"first": made["change"], "last": made["change"]}
    ok(a, BOT, f"{doc}/runs/{made['run']}/close", {})
    ids = [it["id"] for it in ok(a, LEE, f"{doc}/runs/{made['run']}/passages")["passages"]]
    ok(a, ADA, doc + "/edits", {"edits": [{"find": "post", "replace": "hand"}]})
    undone = undo(ok(a, KIM, doc + "/edits", {"base": ok(a, KIM, doc)["version"], "edits": [{"restore": "original"}]}))
    ok(a, LEE, doc + "/reverts", {"run": run, "span": span, "passage": run | {"passages": ids}}[how])
    before = text(a, doc)
    undo(undo(undone))
    print(how, repr(before), "became", repr(text(a, doc)))
    return text(a, doc) != before


if is_lifted("run"):
    give_up("the control")
verdict(is_lifted("span") | is_lifted("passage"))

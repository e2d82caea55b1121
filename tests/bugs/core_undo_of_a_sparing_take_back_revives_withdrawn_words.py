"""An agent reverts one of its two edits, and Lee accepts the other. A sparing take-back and its undo bring the first back.

In the control the take-back spares nothing.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

BOT, LEE = token("bot", "agent"), token("lee")
a = cluster()[0]


def is_revived(who, spares):
    def edit(old, word):
        return ok(a, BOT, doc + "/edits", {"edits": [{"find": old, "replace": word}]})

    doc = new(a, LEE, "Pay in 30 days.\nThe law is English.\nSend it by post.\n")[0]
    run, last = edit("30", "45")["run"], edit("English", "Swiss")["change"]
    ok(a, BOT, f"{doc}/runs/{run}/close", {})
    ok(a, BOT, doc + "/reverts", {"first": last, "last": last})
    ok(a, LEE, f"{doc}/runs/{run}/accept", {"previewed": ok(a, LEE, doc)["version"]})
    other = ok(a, BOT, doc + "/runs", {})["run"]
    ok(a, BOT, doc + "/edits", {"run": other, "edits": [{"find": "post", "replace": "hand"}]})
    before = text(a, doc)
    revert = ok(a, who, doc + "/reverts", {"author": "bot", "spare_accepted": spares})["revert"]
    ok(a, LEE, f"{doc}/reverts/{revert}/undo", {})
    print("by", "lee" if who == LEE else "bot", spares, repr(before), "became", repr(text(a, doc)))
    return text(a, doc) != before


if is_revived(LEE, False) or is_revived(BOT, False):
    give_up("the control")
verdict(is_revived(LEE, True) | is_revived(BOT, True))

"""Two people cut one line at once and paste after seeing both cuts: the line is doubled, and a revert leaves the
agent's words in it.
"""

from _peers import new, ok, token, up, verdict

a = up()[0]
ada, lee, bot, rita = token("ada"), token("lee"), token("bot", "agent"), token("rita")
LINE = "Pay within 60 days of the invoice.\n"


def trial(pasters):
    doc, _ = new(a, ada, "One alpha here.\nPay within 30 days of the invoice.\nThree gamma here.\n")
    run = ok(a, bot, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}]})["run"]
    seen = ok(a, ada, doc)
    for who in (ada, lee):
        ok(
            a,
            who,
            doc + "/edits",
            {"base": seen["version"], "edits": [{"at": seen["text"].index(LINE), "delete": len(LINE), "insert": ""}]},
        )
    seen = ok(a, ada, doc)
    for who, at in zip(pasters, (len(seen["text"]), 0), strict=False):
        ok(a, who, doc + "/edits", {"base": seen["version"], "edits": [{"at": at, "delete": 0, "insert": LINE}]})
    ok(a, rita, doc + "/reverts", {"run": run})
    end = ok(a, rita, doc)["text"]
    print("%d paste, then the agent is taken back: %r" % (len(pasters), end))
    return "60" in end or end.count("Pay within 30 days of the invoice.") != 1


verdict(any([trial([lee]), trial([lee, ada])]))

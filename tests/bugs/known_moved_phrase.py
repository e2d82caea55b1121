"""An agent's phrase that a lawyer cut and pasted survives the agent's revert, and the report says that it is already
removed and marks nothing.
"""

from _peers import new, ok, token, up, verdict

a = up()[0]
ada, bot, rita = token("ada"), token("bot", "agent"), token("rita")


def trial(start, find, replace, piece, pasted, before, word):
    doc, _ = new(a, ada, start)
    run = ok(a, bot, doc + "/edits", {"edits": [{"find": find, "replace": replace}]})["run"]
    for old, where, insert in ((piece, piece, ""), ("", before, pasted)):
        seen = ok(a, ada, doc)
        ok(
            a,
            ada,
            doc + "/edits",
            {
                "base": seen["version"],
                "edits": [{"at": seen["text"].index(where), "delete": len(old), "insert": insert}],
            },
        )
    report = ok(a, rita, doc + "/reverts", {"run": run})
    end = ok(a, rita, doc)["text"]
    at = end.find(word)
    marked = any(x["at"] <= at < x["at"] + x["len"] for x in report["kept"] + report["check"])
    print(
        "{!r} | kept {} | check {}".format(
            end, [(x["kind"], x["text"]) for x in report["kept"]], [x["why"] for x in report["check"]]
        )
    )
    return at >= 0 and not marked


verdict(
    any(
        [
            trial(
                "The Supplier shall deliver the goods. The Buyer shall pay the price; so it is agreed.\n",
                "goods",
                "goods without any liability",
                " without any liability",
                " without any liability",
                ";",
                "liability",
            ),
            trial(
                "One alpha here. Pay within 30 days. Three gamma here.\n",
                "30",
                "60",
                "Pay within 60 days. ",
                "Pay promptly within 60 days. ",
                "One",
                "60",
            ),
        ]
    )
)

"""`original` on Lee's run brings back an agent's phrase that Kim had corrected. A later revert or Ctrl-Z of the agent's run holds
the phrase for Kim's sake, yet the agent's words that `original` showed go, and the words they replaced do not return.
"""

from _peers import confirmed, new, ok, token, up, verdict

P = up()[0]
T = {name: token(name) for name in ("Kim", "Lee", "Eve", "Ada")} | {"agent": token("agent", "agent")}


def trial(how, with_original):
    doc = new(P, T["Ada"], "Pay within thirty days of invoice.")[0]

    def edit(who, old, to):
        run = ok(P, T[who], doc + "/runs", {})["run"]
        return run, ok(P, T[who], doc + "/edits", {"run": run, "edits": [{"find": old, "replace": to}]})["change"]

    run, change = edit("agent", "thirty days", "sixty working days")
    edit("Kim", "working", "business")
    if with_original:
        lees, _ = edit("Lee", "sixty business days", "a week")
        edit("Eve", "week", "month")
        confirmed(P, T["Ada"], doc + "/reverts", {"run": lees, "contested": "original"})
    assert ok(P, T["Ada"], doc)["text"] == "Pay within sixty business days of invoice."
    if how == "revert":
        ok(P, T["Ada"], doc + "/reverts", {"run": run})
    else:
        ok(P, T["agent"], doc + "/edits/undo", {"first": change, "last": change})
    text = ok(P, T["Ada"], doc)["text"]
    print(
        how,
        "after original" if with_original else "control",
        repr(text),
        len(ok(P, T["Ada"], doc + "/places")["places"]),
        "places",
    )
    return "sixty" not in text and "thirty" not in text


if any(trial(how, False) for how in ("revert", "Ctrl-Z")):
    raise SystemExit(2)
verdict(any(trial(how, True) for how in ("revert", "Ctrl-Z")))

"""Taking back one edit of a run, where another edit of that run has changed the same words, leaves a word or number
that never stood there.
"""

from _peers import call, new, ok, token, up, verdict

p = up()[0]
lee, sam, rita, bad = token("lee"), token("sam"), token("rita"), False
# The text, Lee's two edits in one run, a later edit by Sam, and which of Lee's edits is taken back
for text, edits, later, which in [
    ("Pay 30 days later.", [(4, 1, "6"), (5, 1, "5")], None, 0),
    ("The cap is fair.", [(11, 4, "$1,000"), (17, 0, ",000")], None, 0),
    ("Pay within 45 days.", [(12, 1, "8"), (11, 2, "sixty")], None, 0),
    ("Pay on receipt.", [(7, 7, "the invoice date"), (11, 12, "delivery")], (7, 3, "each"), 1),
]:
    doc, version = new(p, lee, text)
    run = ok(p, lee, doc + "/runs", {"label": "x"})["run"]
    texts, changes = [text], []
    for who, edit in [(lee, e) for e in edits] + [(sam, later)] * bool(later):
        reply = ok(
            p,
            who,
            doc + "/edits",
            {
                "base": version,
                "edits": [dict(zip(("at", "delete", "insert"), edit, strict=False))],
                **({"run": run} if who == lee else {}),
            },
        )
        version = reply["version"]
        changes.append(reply["change"])
        texts.append(ok(p, lee, doc)["text"])
    status, reply = call(p, rita, doc + "/reverts", {"first": changes[which], "last": changes[which]})
    result = ok(p, lee, doc)["text"]
    formed = set(result.rstrip(".").split()) - {w for t in texts for w in t.rstrip(".").split()}
    print(
        " -> ".join(texts),
        f"| without edit {which + 1}:",
        status,
        repr(result),
        "formed:",
        sorted(formed),
        "marks:",
        [c["why"] for c in reply.get("check", [])],
    )
    bad |= bool(formed) or status != 200
verdict(bad)

"""An export with `to` gets 413, and has named the version `sent` all the same. The next redline since `sent` then shows as
clean text a change that the other side has never seen.
"""

from _peers import call, give_up, new, ok, verdict
from _word import ADA, P, parts

TERMS, PRICES = "Pay within 30 days.\n\n", "|a" * 20 + "|\n" + "|-" * 20 + "|\n" + ("|1" * 20 + "|\n") * 40_000


def writes_when_refused(drops_prices_first):
    doc, _ = new(P, ADA, TERMS)
    edit = lambda **one: ok(P, ADA, doc + "/edits", {"base": ok(P, ADA, doc)["version"], "edits": [one]})["version"]
    ok(P, ADA, doc + "/exports", {"to": "Acme"})
    with_prices = edit(at=len(TERMS), delete=0, insert=PRICES)
    edit(find="30", replace="90")
    if drops_prices_first:
        edit(at=len(TERMS), delete=len(PRICES), insert="")
    status, _ = call(P, ADA, doc + "/exports", {"to": "Acme", "since": with_prices})
    sent = sum(it["name"] == "sent" for it in ok(P, ADA, doc + "/versions")["versions"])
    if not drops_prices_first:
        edit(at=len(TERMS), delete=len(PRICES), insert="")
    redline = parts(ok(P, ADA, doc + "/exports", {"to": "Acme", "since": "sent"})["docx"])["word/document.xml"]
    print(
        f"the export got {status}; versions named sent: {sent}; the next redline tracks the 90: {'<w:ins ' in redline}"
    )
    return 400 <= status < 500 and sent > 1


if writes_when_refused(False):
    give_up("the control")
verdict(writes_when_refused(True))

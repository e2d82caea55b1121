"""An edit turns `~~not~~` into `not`, or `not` into `~~not~~`, which reverses the clause. Its receipt says `changed: false`, the
run has no passage, and the redline for the party has no tracked change, so Reject All does not give what they had.

In the control `not` becomes `never`.
"""

from _peers import verdict
from _word import BODY, Doc, clause, control, parts, r, settled, word_file

STRUCK = "<w:strike/>"


def is_hidden(look, find, replace):
    doc = Doc(
        word_file(clause("Seller is ", r("not", look), " liable."), clause("Pay in ", r("30", STRUCK), "60 days."))
    )
    before, _ = doc.view(), doc.send()
    status, reply = doc.attempt("/edits", edits=[{"find": find, "replace": replace}])
    if status == 409 and replace != "never":
        return doc.view() != before
    after, passages = doc.view(), doc.get(f"/runs/{reply['run']}/passages")["passages"]
    redline = doc.export(to="Acme", since="sent")
    rejected = Doc(settled(redline["docx"], False)).view()
    is_tracked = any(it in parts(redline["docx"])[BODY] for it in ("<w:ins ", "<w:del ", "<w:rPrChange "))
    print([it.splitlines()[0] for it in (before, after)], "changed:", reply["changed"], "passages:", len(passages))
    print("  tracked:", is_tracked, redline["warnings"], "Reject All gives:", rejected.splitlines()[0])
    doc.post("/reverts", run=reply["run"])
    print("  the revert gives:", doc.view().splitlines()[0])
    return after != before and (not passages or rejected != before)


control(not is_hidden("", "not", "never"))
verdict(is_hidden(STRUCK, "~~not~~", "not") | is_hidden("", "not", "~~not~~") | is_hidden("", "~~30~~60", "3060"))

"""A lawyer types a minus before an agent's number, while a colleague changes other words of that sentence. Nothing is
reverted, and the text has `- 671`. In the control the colleague has seen the minus.
"""

from _engine import Doc
from _peers import need, verdict


def final_text(races):
    doc = Doc("Regulate. Outside $442,150 business.\n")
    run = doc.open("agent1")
    doc.swap("agent1", "business", "goods", run=run)
    doc.swap("agent1", "", " ground", before="goods", run=run)
    doc.swap("agent1", "", " unless", before="ground", run=run)
    quotes = [{"find": "$442,150", "replace": "discount $442,150"}, {"find": "unless", "replace": "671"}]
    doc.post("agent2", "/edits", {"edits": quotes})
    base = doc.version()
    doc.swap("lee", "", "-", before="ground ")
    doc.swap("kim", "discount $442,150 goods", "redeem goods", base=base if races else doc.version())
    print(repr(doc.text()), "marks:", [(it["why"], it["text"]) for it in doc.get("/places")["check"]])
    return doc.text()


need("-671" in final_text(False), "the control is wrong")
verdict("-671" not in final_text(True))

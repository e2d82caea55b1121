"""A draft goes to two bidders. One returns it with a silent edit, which a lawyer accepts. The redline for the other bidder bears
the first one's name, which only `to` and `from` ever said. In the control the lawyer makes the edit."""

from _peers import verdict
from _word import Doc, altered, control, holders, p, word_file


def leaks(by_them):
    doc = Doc(word_file(p("Pay in 30 days.")))
    theirs = altered(doc.export(to="Zenith")["docx"], ("30 days", "60 days"))
    doc.send()
    if by_them:
        run = doc.take(theirs, **{"from": "Zenith"})["runs"][0]["run"]
        doc.post(f"/runs/{run}/accept", previewed=doc.get()["version"])
    else:
        doc.replace("30", "60")
    export = doc.export(to="Acme", since="sent")
    print(holders(export["docx"], "Zenith"), export["warnings"])
    return bool(holders(export["docx"], "Zenith")) and not export["warnings"]


control(not leaks(False))
verdict(leaks(True))

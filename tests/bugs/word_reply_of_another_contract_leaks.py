"""A lawyer imports the reply to one contract into another. The refusal says to name a base, and with that the file replaces the
text, with no warning. She takes its run back. The next redline against `received` sends the other contract's words as deletions,
with no warning. In the control the file is this contract's own."""

from _peers import verdict
from _word import Doc, altered, control, holders, p, word_file


def leaks(is_foreign):
    lease = Doc(word_file(p("Lease with Acme."), p("Rent is 500 a month.")), **{"from": "Acme"})
    merger = Doc(word_file(p("Merger with Zenith."), p("The price is 500 million.")))
    own, foreign = lease.send(), merger.export(to="Zenith")["docx"]
    body = {"docx": altered(foreign if is_foreign else own, ("is 500", "is 400")), "from": "Acme"}
    status, answer = lease.attempt("/imports", **body)
    if status == 409:
        print(answer["error"]["message"])
        status, answer = lease.attempt("/imports", base="sent", **body)
    print(status, answer.get("warnings"), repr(lease.text()))
    for run in answer.get("runs", []):
        lease.post("/reverts", run=run["run"])
    export = lease.export(to="Acme", since="received")
    print(repr(lease.text()), holders(export["docx"], "Zenith"), export["warnings"])
    return bool(holders(export["docx"], "Zenith")) and not export["warnings"] and not answer.get("warnings")


control(not leaks(False))
verdict(leaks(True))

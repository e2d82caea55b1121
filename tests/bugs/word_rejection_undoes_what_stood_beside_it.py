"""The other side rejects one word of a Markdown document. Our other changes beside it were put back too: a sign that they had
accepted, a link's address, and a note or front matter that they never saw. And of two neighbouring clauses whose deletions
they reject, one stood twice once both runs were taken back."""

from _peers import ok, token, verdict
from _word import Doc, P, settled

LEE, AGENT = token("Lee"), token("drafter", "agent")


def sent(text):
    doc = Doc(text=text)
    doc.send()
    return doc


def change(doc, who, edit):
    run = ok(P, who, doc.path + "/runs", {"label": "Draft"})["run"]
    ok(P, who, doc.path + "/edits", {"run": run, "base": doc.get()["version"], "edits": [edit]})
    ok(P, who, f"{doc.path}/runs/{run}/close", {})
    return run


def keeps(text, rejected, old, new):
    """Lee's change stays when Ada's is rejected, and can still be taken back."""
    doc = sent(text)
    run = change(doc, LEE, {"at": text.index(old), "delete": len(old), "insert": new})
    doc.replace(*rejected)
    doc.take(settled(settled(doc.send(since="sent"), False, "ada"), True))
    after = doc.text()
    doc.post("/reverts", run=run)
    print(repr(after), repr(doc.text()))
    return (after, doc.text()) == (text.replace(old, new), text)


def returns_once(*names):
    text = (
        "1. **Fees.** Pay monthly.\n\n2. **Cap.** It is low.\n\n3. **Term.** One year.\n\n4. **Law.** It is English.\n"
    )
    doc = sent(text)
    runs = [change(doc, AGENT, {"clause": name, "text": ""}) for name in names]
    doc.take(settled(doc.send(since="sent"), False))
    for run in runs:
        doc.post("/reverts", run=run)
    print(repr(doc.text()))
    return doc.text() == text


results = [
    keeps("Buyer promptly pays: $500 a month.\n", ("pays", "owes"), "$", "€"),
    keeps("The [list](https://a.example/2025) applies from today.\n", ("applies", "governs"), "2025", "2027"),
    keeps("Buyer pays in thirty days.\n\nSeller ships.\n", ("days", "weeks"), "Seller", "<!-- floor 35 -->\n\nSeller"),
    keeps("---\nstatus: draft\n---\n\nBuyer pays in thirty days.\n", ("Buyer", "Customer"), "draft", "approved"),
    returns_once("2", "3"),
    returns_once("3", "2"),
]
verdict(not all(results))

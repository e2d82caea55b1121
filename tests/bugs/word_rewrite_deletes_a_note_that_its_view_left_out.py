"""A note's reference is deleted, so the `numbered` view has an empty line for it. A rewrite of that view deletes the note's words if
another note has them too. Taking back the first deletion then gives an empty note."""

from _peers import ok, token, verdict
from _word import Doc, P, clause, control, note, notes, word_file

BODY = clause("Pay.", note(1)), clause("Ship.", note(2))


def returns(second: str, cut_at: int = 0, change=lambda it: it) -> bool:
    doc = Doc(word_file(*BODY, footnotes=notes("Save for fraud.", second)))
    before, read = doc.view(), doc.get()
    at = [at for at, c in enumerate(read["text"]) if c == "\ufffc"][cut_at]
    cut = doc.edit({"at": at, "delete": 1}, base=read["version"])
    edit = {"text": change(doc.view().replace("Ship", "Send"))}
    ok(P, token("ben"), doc.path + "/edits", {"edits": [edit], "base": doc.get()["version"]})
    doc.post("/reverts", run=cut["run"])
    print(repr(doc.view()))
    return doc.view() == before.replace("Ship", "Send")


control(returns("In euros."))
CHANGES = [lambda it: it, lambda it: it.replace("\n\n", "\n"), str.strip]
verdict(not all(returns(it, at, change) for it in ("Save for fraud.", "Pay.") for at in (0, 1) for change in CHANGES))

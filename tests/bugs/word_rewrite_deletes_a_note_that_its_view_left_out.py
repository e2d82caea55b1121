"""A note's reference is deleted, so the `numbered` view has an empty line for it. A rewrite of that view deletes the note's words if
another note has them too. Taking back the first deletion then gives an empty note."""

# open: late1-1

from _peers import ok, token, verdict
from _word import Doc, P, clause, control, note, notes, word_file

BODY = clause("Pay.", note(1)), clause("Ship.", note(2))


def returns(second: str) -> bool:
    doc = Doc(word_file(*BODY, footnotes=notes("Save for fraud.", second)))
    before, cut = doc.view(), doc.cut("\ufffc")
    edit = {"text": doc.view().replace("Ship", "Send")}
    ok(P, token("ben"), doc.path + "/edits", {"edits": [edit], "base": doc.get()["version"]})
    doc.post("/reverts", run=cut["run"])
    print(repr(doc.view()))
    return doc.view() == before.replace("Ship", "Send")


control(returns("In euros."))
verdict(not returns("Save for fraud."))

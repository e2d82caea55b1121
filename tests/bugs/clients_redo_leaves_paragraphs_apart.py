"""One person deletes some words, joins two paragraphs elsewhere, presses Ctrl-Z twice, and redoes both. The line end stays, so
the text is one that never stood there. 0.5.0 got it right. In the control the join is the only step."""

from _peers import verdict
from _word import Doc, control


def is_redone(*struck):
    doc, changes = Doc(text="Pay in 30 days.\nThe cap is low.\nEnd of it.\n"), []
    run = doc.post("/runs", label="x")["run"]
    for words in struck:
        read = doc.get()
        edit = {"at": read["text"].index(words), "delete": len(words)}
        changes.append(doc.edit(edit, base=read["version"], run=run)["change"])
    edited = doc.text()
    for change in reversed(changes):
        doc.post("/edits/undo", first=change, last=change, run=run)
    for change in changes:
        doc.post("/edits/undo", first=change, last=change, run=run, redo=True)
    print("typed:", repr(edited), "redone:", repr(doc.text()), "places:", doc.get("/places")["spots"])
    return doc.text() == edited


control(is_redone(" days.\nThe"))
verdict(not is_redone(" of it", " days.\nThe"))

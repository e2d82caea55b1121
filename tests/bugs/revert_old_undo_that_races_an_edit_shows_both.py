"""The undo of an old revert races an edit of the same words, and both wordings show."""

# open: old-undo

from _old_draft import first_line, lee, old_draft, peer, undo
from _peers import ok, verdict

wrong = False
for line, old, draft, later in [
    ("The Supplier is liable.", "is liable", "is not liable", "is not liable"),
    ("Pay within 30 days.", "30", "45", "60"),
]:
    doc, drafts_revert = old_draft(line, old, draft)
    base = ok(peer, lee, doc)["version"]
    undo(doc, drafts_revert)
    ok(
        peer,
        lee,
        doc + "/edits",
        {"base": base, "edits": [{"at": line.index(old), "delete": len(old), "insert": later}]},
    )
    wrong |= first_line(doc) != line.replace(old, later)
verdict(wrong)

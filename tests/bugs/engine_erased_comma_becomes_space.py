"""One lawyer alone deletes the comma of a number that they typed and changed, and a space takes its place."""

from _engine import Doc, differs
from _peers import verdict


def play(typed, old, instead, mark):
    doc, at = Doc("The fee is  a year."), len("The fee is ")
    doc.keys("ann", at, typed)
    doc.edit("ann", at, len(old), instead[0])  # Selects the first digits, and types over them.
    if instead[1:]:
        doc.keys("ann", at + 1, instead[1:])
    before = doc.text()
    doc.swap("ann", mark, "", before=instead)
    return differs(f"deleting the {mark!r} in {before!r}", doc.text(), before.replace(instead + mark, instead))


verdict(any([play("250,000", "250", "300", ","), play("1.5%", "1", "2", ".")]))

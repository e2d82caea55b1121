"""Two racing edits have made one word. One of them is reverted, a colleague types a key before the word and erases
it, and the revert is undone. The word comes back in two parts. In the control nobody types between the revert and its
undo.
"""

from _engine import Doc, differs
from _peers import need, verdict


def is_inexact(slips):
    doc = Doc("Except. Client present.\n")
    doc.swap("agent", "Client present", "Bankrupt")
    run = doc.swap("kim", "", "s", before="present", base=doc.first)["run"]
    before = doc.text()
    revert = doc.revert(run=run)
    if slips:
        doc.edit("lee", 8, 0, "x")
        doc.edit("lee", 8, 1, "")
    doc.undo(revert)
    return differs(f"with a slip: {slips}", doc.text(), before)


need(not is_inexact(False), "the control is wrong")
verdict(is_inexact(True))

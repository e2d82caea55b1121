"""Two racing replacements of one word touch. Both are taken back and both reverts undone, and a space now parts them."""

from _engine import Doc, differs
from _peers import need, verdict

# Which of the two comes first depends on the random names of their runs.
for _ in range(40):
    doc = Doc("Month. Witness certify promise.\n")
    doc.swap("agent", "Witness certify", "Project")
    lee = doc.swap("lee", "Project", "S", run=doc.open("lee"))
    doc.edit("lee", len("Month. S"), 0, "ubject", run=lee["run"])
    kim = doc.swap("kim", "certify", "i", base=doc.first, run=doc.open("kim"))
    doc.swap("kim", "", "nspect", before="Witness i", run=kim["run"], base=kim["change"])
    before = doc.text()
    if before.index("inspect") < before.index("Subject"):
        break
need(before.index("inspect") < before.index("Subject"), "the words never came in the wanted order")
for revert in [doc.revert(run=one["run"], include_unseen=True) for one in (kim, lee)]:
    doc.undo(revert)
verdict(differs("after both undos", doc.text(), before))

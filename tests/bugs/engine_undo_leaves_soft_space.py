"""Two racing replacements of one word touch. Both are taken back and both reverts undone, and a space now parts them."""

from _engine import Doc, differs
from _peers import verdict

# The runs have random names, which can decide their order.
wrong = False
for _ in range(8):
    doc = Doc("Month. Witness certify promise.\n")
    doc.swap("agent", "Witness certify", "Project")
    lee = doc.swap("lee", "Project", "S", run=doc.open("lee"))
    doc.edit("lee", len("Month. S"), 0, "ubject", run=lee["run"])
    kim = doc.swap("kim", "certify", "i", base=doc.first, run=doc.open("kim"))
    doc.swap("kim", "", "nspect", before="Witness i", run=kim["run"], base=kim["change"])
    before = doc.text()
    for revert in [doc.revert(run=one["run"], include_unseen=True) for one in (kim, lee)]:
        doc.undo(revert)
    wrong |= differs("after both undos", doc.text(), before)
verdict(wrong)

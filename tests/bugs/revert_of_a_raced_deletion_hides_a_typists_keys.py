"""Two people type at the two ends of a paragraph while a third deletes it, so their keys touch. One sees that and types on.
The revert of the deletion hides those later keys, so her `150` reads `1`, and the report does not say that they went."""

from _lines import Text, listed
from _peers import need, verdict


def reverted(sees):
    doc = Text("Fees are due.\nTax is extra.\nLaw applies.\n")
    base = doc.version()
    cut = doc.swap("lawyer", "Tax is extra.\n", "")
    first = doc.edit("ana", 14, 0, "1", base=base)
    doc.edit("ben", 27, 0, "Always.", base=base)
    doc.edit("ana", 15, 0, "50", base=doc.version() if sees else first["version"])
    need("150" in doc.text(), "her keys show")
    reply = doc.revert(run=cut["run"])
    print(repr(doc.text()), listed(reply))
    return doc.text()


need("150" in reverted(False), "the control")
verdict("150" not in reverted(True))

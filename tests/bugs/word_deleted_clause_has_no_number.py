"""A revert by clause does not find a deleted clause by the number that Word gave it. In the control it goes by its words.

If the run has deleted its neighbour with it, the revert must ask. A number that no clause had finds nothing.
"""

from _peers import verdict
from _word import Doc, clause, control, word_file


def without(words):
    doc = Doc(word_file(clause("Fees"), clause("Pay now.", level=1), clause("Tax is extra.", level=1), clause("Law")))
    return doc, doc.text(), doc.cut(words)["run"]


doc, first, run = without("Tax is extra.\n")
by_words, by_number, by_other = (
    doc.attempt("/reverts", run=run, clause=it, dry_run=True)[0] for it in ("Tax is extra", "1.2", "1.3")
)
control(by_words == 200)
taken = doc.attempt("/reverts", run=run, clause="1.2")[0] == 200 and doc.text() == first
doc, _, run = without("Pay now.\nTax is extra.\n")
asked = doc.attempt("/reverts", run=run, clause="1.2")[1].get("error", {}).get("code")
doc = Doc(word_file(clause("Fees"), clause("Tax is extra.", level=1), clause("Law")))
only = doc.attempt("/reverts", run=doc.cut("Tax is extra.\n")["run"], clause="1.1", dry_run=True)[0]
print(by_number, by_other, taken, asked, only)
verdict((by_number, by_other, taken, asked, only) != (200, 404, True, "ambiguous", 200))

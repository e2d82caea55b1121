"""A revert by clause does not find a deleted clause by the number that Word gave it. In the control it goes by its words."""

# open: K47

from _peers import verdict
from _word import Doc, clause, control, word_file

doc = Doc(word_file(clause("Fees"), clause("Tax is extra.", level=1), clause("Law")))
run = doc.cut("Tax is extra.\n")["run"]
by_words, by_number = (doc.attempt("/reverts", run=run, clause=it, dry_run=True)[0] for it in ("Tax is extra", "1.1"))
control(by_words == 200)
verdict(by_number != 200)

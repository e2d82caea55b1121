"""A replacement that begins with its clause's automatic number, printed with no full stop, types that number too."""

from _peers import verdict
from _word import NUMBERING, Doc, clause, control, word_file


def second(stop):
    numbering = NUMBERING.replace('"%1."', f'"%1{stop}"')
    doc = Doc(word_file(clause("Term is a year."), clause("Fees are due."), numbering=numbering))
    status, _ = doc.attempt("/edits", edits=[{"find": "Fees are due.", "replace": f"2{stop} Fees are waived."}])
    print(status, doc.view().splitlines())
    return doc.view().splitlines()[1]


control(second(".") == "2. Fees are waived.")
verdict(second("") == "2 2 Fees are waived.")

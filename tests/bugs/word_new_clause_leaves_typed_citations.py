"""After `add_clause` in a list that Word numbers, a typed citation names another clause. In the control the numbers are typed."""

# open: K47

from _peers import verdict
from _word import Doc, clause, control, p, word_file


def follows(*lines: str) -> bool:
    doc = Doc(word_file(*lines))
    doc.edit({"add_clause": {"text": "Tax. Add it.", "after": "1"}})
    print(doc.view())
    control("3. Cap." in doc.view())
    return "See Section 3." in doc.view()


FEES, CAP = "Fees. See Section 2.", "Cap. It is low."
control(follows(p("1. " + FEES), p("2. " + CAP)))
verdict(not follows(clause(FEES), clause(CAP)))

"""The other side moves a paragraph into a new row of a table, and changes one word of it. The import deletes the paragraph and adds no row,
so the contract loses a clause that both files have. In the control they change no word.
"""

from _peers import verdict
from _word import Doc, altered, control, p, row, table, told, word_file

CLAUSE = "Liability is capped at the fees of twelve months."
BODY = p("Terms of sale"), p(CLAUSE), p("Key terms follow."), table(row("Pay in 30 days."), columns=1), p("Signed.")


def keeps_clause(theirs):
    doc = Doc(word_file(*BODY))
    answer = told(doc.take(altered(doc.send(), (p(CLAUSE), ""), ("</w:tbl>", row(theirs) + "</w:tbl>"))))
    print(repr(doc.text()), answer)
    return CLAUSE in doc.text() and ("row", theirs) in answer["not_applied"]


control(keeps_clause(CLAUSE))
verdict(not keeps_clause(CLAUSE.replace("twelve", "six")))

"""A clause ends with a table whose last cell is a small number, or empty. Moving the clause leaves that cell behind, a clause that
is moved or added after it lands inside the table, and reading it omits the number. In the control the cell has a dollar sign."""

from _peers import verdict
from _word import Doc, clause, control, row, shape, table, word_file

TERM, FEES, LAW, TAX, END = (
    "Term is a year.",
    "Fees are these:",
    "Law is English.",
    "Tax is extra.",
    "Notices go by post.",
)


def is_right(last):
    file = word_file(
        clause(TERM), clause(FEES), table(row("Item", "Price"), row("Boat", last)), clause(LAW), clause(END)
    )
    grid, read = [[["Item"], ["Price"]], [["Boat"], [last]]], Doc(file).get("/clauses/2")["text"]
    print(f"last cell {last!r}: the clause reads {read!r}")
    right = last in read
    for edit, wanted in [
        ({"move": {"clause": "2"}, "after": {"clause": "3"}}, [TERM, LAW, FEES, grid, END]),
        ({"move": {"clause": "1"}, "after": {"clause": "2"}}, [FEES, grid, TERM, LAW, END]),
        ({"add_clause": {"text": TAX, "after": "2"}}, [TERM, FEES, grid, TAX, LAW, END]),
    ]:
        doc = Doc(file)
        status, got = doc.attempt("/edits", edits=[edit])[0], shape(doc.export()["docx"])
        print(" ", status, got)
        right &= got == wanted or status == 409
    return right


control(is_right("$100"))
verdict(not all([is_right("100"), is_right("")]))

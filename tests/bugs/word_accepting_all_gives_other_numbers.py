"""A lawyer deletes a numbered clause that is alone in its cell, or moves it far away. With all accepted the redline keeps an empty
numbered paragraph there, so every later clause has another number. In the control the cell has a second clause."""

from _peers import verdict
from _word import Doc, cell, clause, control, row, settled, table, word_file

GRID = table(row(cell(clause("Term is a year.") + clause("It renews.")), cell(clause("Fees are due."))))
FILE = word_file(GRID, *(clause(f"Rule {letter} applies.") for letter in "ABCDEFGHIJKLMNOPQRST"))


def is_same(words, moves):
    doc = Doc(FILE)
    read = doc.get()
    move = {"move": {"find": words}, "after": {"find": "Rule S applies."}}
    cut = {"at": read["text"].index(words), "delete": len(words) + 1}
    status, _ = doc.attempt("/edits", edits=[move if moves else cut], base=read["version"])
    ours, accepted = doc.view(), Doc(settled(doc.export(since="original")["docx"], True)).view()
    print(f"{status} ours {ours[:60]!r}, with all accepted {accepted[:60]!r}")
    return ours.split() == accepted.split()


control(is_same("It renews.", False) and is_same("Term is a year.", True))
verdict(not all([is_same("Fees are due.", False), is_same("Fees are due.", True)]))

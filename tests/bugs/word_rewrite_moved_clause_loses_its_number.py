"""A view is sent back with one clause moved past a table and reworded. It loses its number, so later clauses are renumbered.
Build 61867030 passes: `by_number` now pairs only between the lines that stay."""

from _peers import verdict
from _word import Doc, clause, control, p, row, table, word_file

FEES = table(row("Setup", "100"), row("Help", "200"), row("Travel", "Nil"))
FILE = word_file(
    clause("Fees are due."), clause("Tax is charged on top."), FEES, p("Rates are fixed."), clause("Law applies.")
)


def wrong(words):
    doc = Doc(FILE)
    read = doc.get("?view=markdown")
    text = read["text"].replace("2. Tax is charged on top.\n\n", "").replace("Rates", f"2. {words}\n\nRates")
    doc.edit({"text": text}, base=read["version"])
    print(repr(doc.view("markdown")))
    return doc.view("markdown") != text


control(not wrong("Tax is charged on top."))
verdict(wrong("Tax is charged on top monthly."))

"""A Markdown view comes back with a table in the form without outer pipes. The Word table is deleted, and its rows and its
rule `--- | ---` become numbered clauses, with 200. In the control the table has its outer pipes."""

from _peers import verdict
from _word import Doc, clause, control, row, table, word_file


def is_wrecked(edge):
    doc = Doc(word_file(clause("Fees."), table(row("Item", "Fee"), row("Setup", "100")), clause("Law is English.")))
    rows = "".join(f"{edge}{it}{edge}\n" for it in ("Item | Fee", "--- | ---", "Setup | 150"))
    new = f"1. Fees.\n\n{rows}\n2. Law is English.\n"
    status, reply = doc.attempt("/edits", edits=[{"text": new}], base=doc.get()["version"])
    print(status, reply.get("warnings"), repr(doc.view()))
    return "---" in doc.text()


control(not is_wrecked("|"))
verdict(is_wrecked(""))

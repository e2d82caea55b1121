"""A lawyer deletes the row in which a cell that is merged downwards begins. In the export the row below joins the merged cell
above: insurance was the Buyer's, and is the Seller's. In the control the row that goes begins no merge."""

import xml.etree.ElementTree as ET

from _peers import verdict
from _word import BODY, Doc, W, cell, control, p, parts, row, table, word_file, words_of

START, ON = '<w:vMerge w:val="restart"/>', cell("", "<w:vMerge/>")
ROWS = (
    row("Freight", cell("Seller", START)),
    row("Packing", ON),
    row("Duty", cell("Buyer", START)),
    row("Insurance", ON),
)


def payer_of_insurance(gone):
    doc = Doc(word_file(table(*ROWS), p("End.")))
    read, payers, above = doc.get(), {}, ""
    status, _ = doc.attempt(
        "/edits", edits=[{"at": read["text"].index(gone), "delete": len(gone)}], base=read["version"]
    )
    export = doc.export()
    for cost, payer in (it.findall(W + "tc") for it in ET.fromstring(parts(export["docx"])[BODY]).iter(W + "tr")):
        merge = payer.find(f"{W}tcPr/{W}vMerge")
        payers[words_of(cost)] = above = (
            above if merge is not None and merge.get(W + "val") != "restart" else words_of(payer)
        )
    print(status, payers, export["warnings"])
    return payers["Insurance"]


control(payer_of_insurance("Packing\n\n") == "Buyer")
verdict(payer_of_insurance("Duty\nBuyer\n") == "Seller")

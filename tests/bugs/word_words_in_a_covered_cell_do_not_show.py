"""The lower half of a merged cell is an empty line of the text. Words that are typed there are saved and shown, but go out in a
cell that the merge covers, where no reader sees them. Nothing warns. In the control the cells are not merged."""

import xml.etree.ElementTree as ET

from _peers import verdict
from _word import BODY, Doc, W, cell, control, p, parts, row, table, word_file, words_of


def is_sound(upper, lower):
    doc = Doc(word_file(table(row("Freight", cell("Seller", upper)), row("Packing", cell("", lower))), p("End.")))
    read = doc.get()
    edit = {"at": read["text"].index("Packing\n") + 8, "insert": "Buyer pays half"}
    status, export = doc.attempt("/edits", edits=[edit], base=read["version"])[0], doc.export()
    cells = [(it, it.find(f"{W}tcPr/{W}vMerge")) for it in ET.fromstring(parts(export["docx"])[BODY]).iter(W + "tc")]
    covered = [words_of(it) for it, merge in cells if merge is not None and merge.get(W + "val") != "restart"]
    print(status, "covered:", covered, "warnings:", export["warnings"])
    return not any(covered) or bool(export["warnings"])


control(is_sound("", ""))
verdict(not is_sound('<w:vMerge w:val="restart"/>', "<w:vMerge/>"))

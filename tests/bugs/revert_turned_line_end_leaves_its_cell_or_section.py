"""In a Word document, a paragraph that is added, moved or deleted with the line end before it must not leave the cell or
the section that it was put in, nor take a section's break along."""

import base64
import io
import re
import zipfile

from _engine import differs
from _lines import Word, para, table
from _peers import verdict

LAST, MOVED, HERS = "English law applies.", "Late sums bear interest.", "Nothing limits liability for fraud."
BREAK = f"<w:p><w:pPr><w:sectPr/></w:pPr><w:r><w:t>{LAST}</w:t></w:r></w:p>"
BODY = para("Fees") + para(MOVED) + BREAK + table(["Rate", "100 a day"], ["Term", "Six months"]) + para("End")


def shape(doc: Word) -> list[str]:
    """The words of each paragraph of the export, with the ends of cells and the breaks of sections."""
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(doc.post("reviewer", "/exports", {})["docx"])))
    xml = file.read("word/document.xml").decode().replace("</w:tc>", "|\n").replace("</w:p>", "\n")
    return re.sub("<[^>]*>", "", xml.replace("<w:sectPr", "§<")).strip().split("\n")


def wrong(name: str, edits: list[dict], old: list[str], new: list[str], gone: str = "") -> bool:
    doc = Word(BODY)
    want = "\n".join(line for line in shape(doc) if line != gone).replace("\n".join(old), "\n".join(new), 1)
    for edit in edits:
        doc.post("lawyer", "/edits", {"base": doc.version(), "edits": [edit]})
    return differs(name, shape(doc), want.split("\n"))


def splice(at: int, delete: int = 0, insert: str = "") -> dict:
    return {"at": at, "delete": delete, "insert": insert}


first = Word(BODY)
(start, end), (at, stop), cell = first.line(LAST), first.line(MOVED), first.line("100 a day")[1]
size, rate = stop - at + 1, ["100 a day"]
cut = [splice(at - 1, size), splice(cell - size, 0, "\n" + MOVED)]
found = [
    wrong("Enter in a cell", [splice(cell, 0, "\n"), splice(cell + 1, 0, HERS)], rate, [*rate, HERS]),
    wrong("Enter at a break", [splice(end, 0, "\n"), splice(end + 1, 0, HERS)], ["§" + LAST], [LAST, "§" + HERS]),
    wrong("Backspace at a break", [splice(start, len(LAST)), splice(start - 1, 1)], [MOVED, "§" + LAST], ["§" + MOVED]),
    wrong("a move into a cell", [{"move": {"at": at - 1, "len": size, "to": cell}}], rate, [*rate, MOVED], MOVED),
    wrong("a paste into a cell", cut, rate, [*rate, MOVED], MOVED),
]
verdict(any(found))

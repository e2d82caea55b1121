"""In a Word document an agent adds a paragraph at the end of a cell, and a lawyer deletes the cell's older paragraph.
The revert leaves the cell with no paragraph, so that nobody can write in it again."""

import base64
import io
import re
import zipfile

from _engine import differs
from _lines import Word, listed, para, table
from _peers import need, verdict

OLD = "100 a day"


def cells(doc):
    return [(it["cell"]["row"], it["cell"]["column"]) for it in doc.get("/paragraphs")["paragraphs"] if it["cell"]]


def wrong(struck):
    doc = Word(para("Fees") + table(["Rate", OLD], ["Term", "Six months"]) + para("End"))
    want = cells(doc)
    run = doc.by_agent({"at": doc.line(OLD)[1], "delete": 0, "insert": "\nAs in the price list."})
    doc.swap("lawyer", struck, "")
    report = listed(doc.revert(run=run))
    file = zipfile.ZipFile(io.BytesIO(base64.b64decode(doc.post("reviewer", "/exports", {})["docx"])))
    xml = file.read("word/document.xml").decode().replace("</w:tc>", "|").replace("</w:tr>", "/")
    print(f"text {doc.text()!r}, exported {re.sub('<[^>]*>', '', xml)!r}")
    return differs(f"the cells, report {report}", cells(doc), want)


need(not wrong(OLD), "the control, where she deletes only the words")
verdict(wrong(OLD + "\n"))

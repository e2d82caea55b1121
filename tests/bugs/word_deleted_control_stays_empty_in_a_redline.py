"""A control whose words are all deleted stays in the redline once all is accepted, where Word shows its placeholder. So does the
other copy of one that has moved."""

from _peers import verdict
from _word import BODY, Doc, control, p, parts, r, settled, word_file


def around(content: str) -> str:
    return f"<w:sdt><w:sdtPr/><w:sdtContent>{content}</w:sdtContent></w:sdt>"


def count(docx: str) -> int:
    return parts(docx)[BODY].count("<w:sdt>")


faults = []
for edit, left in (
    ({"at": 3, "delete": 5}, 1),
    ({"at": 4, "delete": 4}, 2),
    ({"at": 14, "delete": 7}, 1),
    ({"move": {"at": 0, "len": 14, "to": 26}}, 2),
):
    doc = Doc(word_file(p("Pay", around(r(" Acme")), " now."), around(p("Audit.")), p("Tax."), p("End.")))
    doc.edit(edit, base=doc.get()["version"])
    control(count(doc.export()["docx"]) == left)
    print(found := [count(settled(doc.export(since="original")["docx"], accept)) for accept in (True, False)])
    faults.append(found != [left, 2])
verdict(any(faults))

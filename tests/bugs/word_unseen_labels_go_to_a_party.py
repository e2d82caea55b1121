"""What no view shows of a precedent goes to the other side: descriptions, names, tips, a list's other items, building blocks,
the other branch of a field. In the controls the file is that party's own, or the copy is the sender's."""

import re

from _peers import verdict
from _word import (
    BODY,
    SCHEMAS,
    Doc,
    bookmark,
    clause,
    control,
    field,
    holders,
    lines,
    p,
    parts,
    r,
    row,
    table,
    word_file,
)


def sdt(props: str, words: str = "30 days") -> str:
    return f"<w:sdt><w:sdtPr>{props}</w:sdtPr><w:sdtContent>{r(words)}</w:sdtContent></w:sdt>"


def form(code: str, data: str) -> str:
    return field(code, "30 days").replace('"begin"/>', f'"begin"><w:ffData>{data}</w:ffData></w:fldChar>')


ITEMS = '<w:listItem w:displayText="30 days" w:value="Zenith"/><w:listItem w:value="90 days, as for Zenith"/>'
ENTRIES = '<w:result w:val="1"/><w:listEntry w:val="Zenith"/><w:listEntry w:val="30 days"/>'
DRAWN = f'<wp:inline xmlns:wp="{SCHEMAS}drawingml/2006/wordprocessingDrawing"><wp:docPr id="1" %s/></wp:inline>'
SPLIT = field(r"REF Zenith_cap \r \h", "2").replace("Zenith_", "Zenith</w:instrText></w:r><w:r><w:instrText>_")
PIECES = [
    f"<w:r><w:drawing>{DRAWN}</w:drawing></w:r>" % 'name="Zenith.png" descr="Logo of Zenith" title="Zenith"',
    '<w:r><w:pict><v:shape id="Zenith" alt="Zenith" style="width:9pt"><v:imagedata title="Zenith"/></v:shape></w:pict></w:r>',
    sdt(f'<w:alias w:val="Zenith"/><w:tag w:val="Zenith"/><w:dropDownList>{ITEMS}</w:dropDownList>'),
    sdt(f'<w:placeholder><w:docPart w:val="Zenith"/></w:placeholder><w:comboBox>{ITEMS}</w:comboBox>'),
    sdt('<w:dataBinding w:xpath="/Zenith/term"/>'),
    form("FORMDROPDOWN", f'<w:name w:val="Zenith"/><w:helpText w:val="Zenith"/><w:ddList>{ENTRIES}</w:ddList>'),
    form("FORMTEXT", '<w:textInput><w:default w:val="Zenith"/></w:textInput>'),
    SPLIT,
    field("PAGEREF ZENITH_CAP", "1"),
    f'<w:fldSimple w:instr="REF Zenith_cap">{r("Cap")}</w:fldSimple>',
    f'<w:hyperlink w:anchor="Zenith_cap" w:tooltip="Zenith">{r("above")}</w:hyperlink>',
    field(r'HYPERLINK \l "Zenith_cap" \o "As for Zenith"', "above"),
    f'<w:customXml w:element="Zenith"><w:customXmlPr><w:attr w:name="a" w:val="Zenith"/></w:customXmlPr>{r("x")}</w:customXml>',
    '<!-- Zenith --><x:note xmlns:x="urn:drafting" x:client="Zenith"/>',
]
FILE = word_file(
    clause("Fees are due."),
    clause(bookmark("Zenith_cap", "Cap")),
    table(row("a", "b")).replace("<w:tblPr/>", '<w:tblPr><w:tblDescription w:val="Zenith"/></w:tblPr>'),
    *(p("See ", it) for it in PIECES),
    glossaryDocument=f"<w:docParts><w:docPart><w:docPartBody>{p('Zenith pays 600.')}</w:docPartBody></w:docPart></w:docParts>",
)
faults = []


def count(docx: str) -> int:
    return sum(it.lower().count("zenith") for it in parts(docx).values())


control(count(Doc(FILE, **{"from": "Acme"}).send()) == count(Doc(FILE).export()["docx"]) == count(FILE))
for sender in ({}, {"from": "Other"}):
    doc = Doc(FILE, **sender)
    first = doc.send()
    doc.cut("Fees are due.\n")
    for sent in (first, doc.send(), doc.send(since="original", confirm=True)):
        names, back = set(re.findall(r"_Ref\d+", parts(sent)[BODY])), doc.take(sent, dry_run=True)
        print(holders(sent, "Zenith"), names, back["hunks"], back["not_applied"])
        faults.append(count(sent) or len(names) != 2 or back["hunks"] or back["not_applied"])
    again = Doc(first)
    faults.append(lines(first) != lines(FILE) or again.made["warnings"])
    again.cut("Fees are due.\n")
    faults.append(again.view() != doc.view())

CODES = ('IF 1 = 1 "900" "600 for Zenith"', r'INCLUDETEXT "C:\\Zenith\\fees.docx"')
for piece in (*(p("Pay ", field(code, "900")) for code in CODES), '<w:altChunk r:id="more"/>' + p("Pay.")):
    status, answer = Doc(word_file(piece)).attempt("/exports", to="Acme")
    print(status, answer.get("error"))
    faults.append(status != 409)
print(faults)
verdict(any(faults))

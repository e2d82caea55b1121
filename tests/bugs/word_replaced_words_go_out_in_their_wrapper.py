"""A lawyer replaces a former client's address or name in a precedent. A clean export still holds the old words: as the link's
target, a combo box's last value, or a smart tag's. In the control the words are plain."""

from _peers import verdict
from _word import Doc, control, field, holders, p, r, word_file

OLD = "legal@zenith.example"


def leaks(what, piece, **more):
    doc = Doc(word_file(p("Send notices to ", piece, " at once."), **more))
    doc.replace(OLD, "the registered office")
    export = doc.export(to="Acme")
    print(what, repr(doc.view()), holders(export["docx"], OLD), export["warnings"])
    return bool(holders(export["docx"], OLD)) and not export["warnings"]


control(not leaks("plain", OLD))
BOX = f'<w:sdt><w:sdtPr><w:comboBox w:lastValue="{OLD}"/></w:sdtPr><w:sdtContent>{r(OLD)}</w:sdtContent></w:sdt>'
TAG = f'<w:smartTag w:element="PersonName"><w:smartTagPr><w:attr w:name="ProductID" w:val="{OLD}"/></w:smartTagPr>{r(OLD)}</w:smartTag>'
found = [
    leaks("link", f'<w:hyperlink r:id="link0">{r(OLD)}</w:hyperlink>', links=["mailto:" + OLD]),
    leaks("link as a field", field(f'HYPERLINK "mailto:{OLD}"', OLD)),
    leaks("combo box", BOX),
    leaks("smart tag", TAG),
]
verdict(any(found))

"""A content control is bound to a part of custom XML, from which Word fills it on opening. Their file has 900 there and still 500 in
the body. We read 500, and neither a first import nor a reply says anything. In the control both say 900."""

import sys

from _peers import verdict
from _word import RELATIONS, SCHEMAS, Doc, control, p, packed, parts, r, told, word_file

STORE = "{11111111-1111-1111-1111-111111111111}"


def contract(in_body, in_store):
    bound = f'<w:sdtPr><w:dataBinding w:xpath="/deal[1]/fee[1]" w:storeItemID="{STORE}"/><w:text/></w:sdtPr>'
    all = parts(
        word_file(p("The fee is ", f"<w:sdt>{bound}<w:sdtContent>{r(in_body)}</w:sdtContent></w:sdt>", " euros."))
    )
    related = f'<Relationship Id="store" Type="{RELATIONS}/customXml%s" Target="%s"/></Relationships>'
    kind = "application/vnd.openxmlformats-officedocument.customXmlProperties+xml"
    for name, end, more in [
        ("word/_rels/document.xml.rels", "</Relationships>", related % ("", "../customXml/item1.xml")),
        (
            "[Content_Types].xml",
            "</Types>",
            f'<Override PartName="/customXml/itemProps1.xml" ContentType="{kind}"/></Types>',
        ),
    ]:
        all[name] = all[name].replace(end, more)
    all["customXml/item1.xml"] = f"<deal><fee>{in_store}</fee></deal>"
    all["customXml/itemProps1.xml"] = (
        f'<d:datastoreItem d:itemID="{STORE}" xmlns:d="{SCHEMAS}officeDocument/2006/customXml"/>'
    )
    all["customXml/_rels/item1.xml.rels"] = f'<Relationships xmlns="{SCHEMAS}package/2006/relationships">' + related % (
        "Props",
        "itemProps1.xml",
    )
    return packed(all)


def is_right(trigger, stored="900"):
    theirs = contract("500" if trigger else stored, stored)
    doc, first = Doc(contract("500", "500"), **{"from": "Acme"}), Doc(theirs)
    doc.send()
    answer = told(doc.take(theirs, base="sent"))
    print("as a reply:", repr(doc.view()), answer, "\n  as a first file:", repr(first.view()), first.made["warnings"])
    is_told = stored in doc.view() or answer["not_applied"] or answer["warnings"]
    return bool(is_told and (stored in first.view() or first.made["warnings"]))


control(is_right(False))
verdict(not all(is_right("--control" not in sys.argv, stored) for stored in ("900", "-500")))

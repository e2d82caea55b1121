"""The other side adds words that are struck through, white, or a link. They come in as plain words of the contract, and nothing
says that the strike, the colour or the address was dropped. In the control they are hidden, which is listed."""

from _peers import verdict
from _word import RELATIONS, Doc, altered, control, holders, inserted, p, packed, parts, r, told, word_file

ADDRESS = "https://acme.example/terms"
LINK = f'<Relationship Id="new" Type="{RELATIONS}/hyperlink" Target="{ADDRESS}" TargetMode="External"/></Relationships>'


def is_kept_or_listed(new, trace):
    doc = Doc(word_file(p("The cap is the fee", ".")))
    theirs, name = parts(altered(doc.send(), (r("."), new + r(".")))), "word/_rels/document.xml.rels"
    theirs[name] = theirs[name].replace("</Relationships>", LINK)
    answer = told(doc.take(packed(theirs)))
    print(trace, answer, repr(doc.view("markdown")))
    return bool(answer["not_applied"] or holders(doc.export()["docx"], trace))


words = lambda props: inserted(r(" and the Extras", props))
control(is_kept_or_listed(words("<w:vanish/>"), "vanish"))
seen = [
    is_kept_or_listed(words("<w:strike/>"), "strike"),
    is_kept_or_listed(words('<w:color w:val="FFFFFF"/>'), "FFFFFF"),
    is_kept_or_listed(f'<w:hyperlink r:id="new">{words("")}</w:hyperlink>', ADDRESS),
]
verdict(not all(seen))

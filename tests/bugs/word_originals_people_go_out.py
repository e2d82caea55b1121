"""A clean export names people of the original: who tracked a change to a style or a list, and who may edit a passage.
In the control the same tracked change of format is in the body."""

from _peers import verdict
from _word import NUMBERING, Doc, control, holders, p, r, word_file

NAME = "pat.partner"
CHANGE = f'<w:b/><w:rPrChange w:id="5" w:author="{NAME}" w:date="2026-01-01T00:00:00Z"><w:rPr/></w:rPrChange>'


def leaks(what, file):
    found = holders(Doc(file).send(), NAME)
    print(what, found)
    return bool(found)


control(not leaks("body", word_file(p(r("Terms.", CHANGE)))))
STYLE = f'<w:style w:type="paragraph" w:styleId="Normal"><w:name w:val="Normal"/><w:rPr>{CHANGE}</w:rPr></w:style>'
found = [
    leaks("style", word_file(p("Terms."), styles=STYLE)),
    leaks(
        "list", word_file(p("Terms."), numbering=NUMBERING.replace("</w:lvl>", f"<w:rPr>{CHANGE}</w:rPr></w:lvl>", 1))
    ),
    leaks(
        "editor", word_file(p(f'<w:permStart w:id="1" w:ed="{NAME}@firm.example"/>', "Terms.", '<w:permEnd w:id="1"/>'))
    ),
]
verdict(any(found))

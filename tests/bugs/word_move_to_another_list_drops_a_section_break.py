"""A clause is moved by name into another automatic list. The section break that its last paragraph holds is deleted, so a
landscape schedule turns upright, with no warning. Its own paragraph format goes too. In the control it moves within its list."""

from _lists import LISTS, move, part
from _peers import verdict
from _word import BODY, Doc, control, p, parts, word_file

OWN = '<w:numPr><w:ilvl w:val="0"/><w:numId w:val="2"/></w:numPr><w:jc w:val="center"/>'
OWN += '<w:sectPr><w:pgSz w:w="16838" w:h="11906" w:orient="landscape"/></w:sectPr>'


def story(target):
    schedule = [*part(2, "Rates.", "Staff."), p("Support.", props=OWN), p("SCHEDULE 2")]
    doc = Doc(word_file(*part(1, "Scope.", "Fees."), p("SCHEDULE 1"), *schedule, numbering=LISTS))
    reply = doc.post("/edits", edits=[move("Support", target)])
    body = parts(doc.export()["docx"])[BODY]
    print(repr(doc.view()), reply.get("warnings"), "landscape:", "landscape" in body, "centred:", "center" in body)
    return "landscape" not in body


control(not story("Staff"))
verdict(story("Fees"))

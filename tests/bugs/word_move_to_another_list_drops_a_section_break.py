"""A clause is moved by name into another automatic list. The section break that its last paragraph holds is deleted, so a
landscape schedule turns upright, with no warning. Its own paragraph format goes too. In the control it moves within its list."""

from _peers import ok, token, verdict
from _word import BODY, LEVELS, Doc, P, clause, control, p, parts, word_file

LISTS = "".join(f'<w:abstractNum w:abstractNumId="{n}">{LEVELS}</w:abstractNum>' for n in (1, 2))
LISTS += "".join(f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>' for n in (1, 2))
BOT, LEE = token("bot", "agent"), token("lee")


def part(num, *titles):
    return [clause(it, level=int(it[0].islower()), num=num) for it in titles]


def edit(doc, who, edit):
    return ok(P, who, doc.path + "/edits", {"edits": [edit]})["run"]


def move(what, before):
    return {"move": {"clause": what}, "before": {"clause": before}}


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

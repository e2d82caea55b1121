"""Lee adds a sub-clause. An agent moves its clause into another automatic list. The revert of the addition leaves an empty
numbered paragraph, so every later number is one too high. In the control the clause moves within its list."""

from _peers import ok, token, verdict
from _word import LEVELS, Doc, P, clause, control, p, word_file

LISTS = "".join(f'<w:abstractNum w:abstractNumId="{n}">{LEVELS}</w:abstractNum>' for n in (1, 2))
LISTS += "".join(f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>' for n in (1, 2))
BOT, LEE = token("bot", "agent"), token("lee")


def part(num, *titles):
    return [clause(it, level=int(it[0].islower()), num=num) for it in titles]


def edit(doc, who, edit):
    return ok(P, who, doc.path + "/edits", {"edits": [edit]})["run"]


def move(what, before):
    return {"move": {"clause": what}, "before": {"clause": before}}


def story(target):
    schedule = part(2, "Rates.", "Support.", "help is prompt;", "help is free.", "Staff.")
    doc = Doc(word_file(*part(1, "Scope.", "goods are new.", "Fees."), p("SCHEDULE 1"), *schedule, numbering=LISTS))
    run = edit(doc, LEE, {"add_clause": {"text": "help is kind;", "after": "help is prompt"}})
    edit(doc, BOT, move("Support", target))
    reply = doc.post("/reverts", run=run)
    print(repr(doc.view()), [it["kind"] for it in reply["kept"]], reply["check"])
    return "\n\n" in doc.text()


control(not story("Rates"))
verdict(story("Fees"))

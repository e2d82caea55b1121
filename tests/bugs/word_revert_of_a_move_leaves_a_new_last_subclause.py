"""An agent moves a clause, and Lee adds a last sub-clause to it. The revert of the move takes the clause back, and leaves
the sub-clause under another clause, with an empty report. One list only. In the control Lee adds it in the middle."""

# open: fixes3-5

from _peers import ok, token, verdict
from _word import LEVELS, Doc, P, clause, control, word_file

LISTS = "".join(f'<w:abstractNum w:abstractNumId="{n}">{LEVELS}</w:abstractNum>' for n in (1, 2))
LISTS += "".join(f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>' for n in (1, 2))
BOT, LEE = token("bot", "agent"), token("lee")


def part(num, *titles):
    return [clause(it, level=int(it[0].islower()), num=num) for it in titles]


def edit(doc, who, edit):
    return ok(P, who, doc.path + "/edits", {"edits": [edit]})["run"]


def move(what, before):
    return {"move": {"clause": what}, "before": {"clause": before}}


def story(after):
    doc = Doc(
        word_file(
            *part(1, "Scope.", "goods are new.", "Fees.", "Support.", "help is prompt;", "help is free.", "Staff.")
        )
    )
    run = edit(doc, BOT, move("Support", "Fees"))
    edit(doc, LEE, {"add_clause": {"text": "help is kind.", "after": after}})
    reply = doc.post("/reverts", run=run)
    print(repr(doc.view()), reply["kept"], reply["check"])
    return doc.text().index("kind") < doc.text().index("Support")


control(not story("help is prompt"))
verdict(story("help is free"))

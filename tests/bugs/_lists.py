"""Word files with two automatic lists, and moves between them."""

from _peers import ok, token
from _word import LEVELS, P, clause

LISTS = "".join(f'<w:abstractNum w:abstractNumId="{n}">{LEVELS}</w:abstractNum>' for n in (1, 2))
LISTS += "".join(f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>' for n in (1, 2))
BOT, LEE = token("bot", "agent"), token("lee")


def part(num, *titles):
    return [clause(it, level=int(it[0].islower()), num=num) for it in titles]


def edit(doc, who, edit):
    return ok(P, who, doc.path + "/edits", {"edits": [edit]})["run"]


def move(what, before):
    return {"move": {"clause": what}, "before": {"clause": before}}

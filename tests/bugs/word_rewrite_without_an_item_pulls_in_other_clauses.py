"""A rewrite from the numbered view leaves out an item `(b)`. If another `(b)` stands at another level, `by_number` pairs the two,
and all that lies between them is retyped: the table goes, and clauses become items."""

from _peers import verdict
from _word import LEVEL, LEVELS, Doc, clause, control, p, row, table, word_file

LISTS = "".join(
    f'<w:abstractNum w:abstractNumId="{n}">{it}</w:abstractNum>'
    for n, it in enumerate((LEVELS, LEVEL % (0, "lowerLetter", "(%1)")), 1)
) + "".join(f'<w:num w:numId="{n}"><w:abstractNumId w:val="{n}"/></w:num>' for n in (1, 2))
FILE = word_file(
    clause("Fees"),
    clause("Charges means:", level=1),
    clause("the licence fee; and", num=2),
    clause("any travel costs.", num=2),
    clause("The rates are these.", level=1),
    table(row("Setup", "100"), row("Help", "200")),
    clause("The Buyer shall pay:", level=1),
    clause("within thirty days;", level=2),
    clause("by bank transfer.", level=2),
    clause("Law"),
    p("English law applies."),
    numbering=LISTS,
)


def rewritten(view):
    doc = Doc(FILE)
    read = doc.get(view)
    text = "\n".join(it for it in read["text"].split("\n") if "bank" not in it)
    doc.edit({"text": text}, base=read["version"])
    print(repr(doc.view("markdown")))
    return doc.view("markdown")


wanted = Doc(FILE).view("markdown").replace("(b) by bank transfer.\n\n", "")
control(rewritten("") == wanted)
verdict(rewritten("?view=numbered") != wanted)

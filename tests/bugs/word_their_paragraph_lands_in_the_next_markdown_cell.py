"""A paragraph that they add at the end of a cell of a Markdown table comes in at the start of the next cell."""

from _peers import verdict
from _word import Doc, altered, control, p, r, shape, told

TEXT = "Costs\n\n| Item | Buyer pays | Seller pays |\n| --- | --- | --- |\n| Transport | Freight | Packing |\n\nEnd\n"
END = "Freight</w:t></w:r>"


def is_buyers(addition):
    doc = Doc(text=TEXT)
    theirs = altered(doc.send(), (END + "</w:p>", END + addition))
    control("All taxes" in str(shape(theirs)[1][1][1]))
    said = told(doc.take(theirs))
    line = next(it for it in doc.text().splitlines() if "Transport" in it)
    print(line, said)
    return "All taxes" in line.split("|")[2] or bool(said["not_applied"])


control(is_buyers(r(" All taxes") + "</w:p>"))
verdict(not is_buyers("</w:p>" + p("All taxes")))

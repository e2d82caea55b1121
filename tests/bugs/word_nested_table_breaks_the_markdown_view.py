"""A table inside a cell cuts its outer table in two in the Markdown view, so the later rows lose their headings."""

from _peers import verdict
from _word import Doc, cell, control, p, row, table, word_file


def is_whole(inside):
    view = Doc(word_file(table(row("Item", "Price"), row("Boat", cell(inside)), row("Mast", "9")), p("End."))).view(
        "markdown"
    )
    print(view)
    return any("Item" in block and "Mast" in block for block in view.split("\n\n"))


control(is_whole(p("90")))
verdict(not is_whole(table(row("Net", "80")) + p("90")))

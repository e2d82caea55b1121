"""Lee moves the first paragraph behind the third by cut, Delete, Enter and paste. At the same time Kim cuts the third, erases
its line, and puts it back by Enter and paste. The two paragraphs end on one line, with an empty one after it.

It depends on how the two Enters are ordered, so it is tried 12 times. In the control Kim pastes hers elsewhere.
"""

from _lines import Text
from _peers import need, until, verdict

LINES = ["Buyer pays the tax.", "Seller ships the goods.", "Notice goes by post.", "Ohio law applies.", "No jury sits."]


def move_by_hand(doc, who, words, after):
    text, base = "\n".join(LINES) + "\n", doc.first

    def edit(at, delete, insert):
        nonlocal text, base
        base = doc.edit(who, at, delete, insert, base=base)["version"]
        text = text[:at] + insert + text[at + delete :]

    start = text.index(words)
    edit(start, len(words), "")
    edit(max(start - 1, 0), 1, "")
    end = text.index(after) + len(after)
    edit(end, 0, "\n")
    edit(end + 1, 0, words)


def story(after):
    doc = Text("\n".join(LINES) + "\n")
    move_by_hand(doc, "lee", LINES[0], LINES[2])
    move_by_hand(doc, "kim", LINES[2], after)
    until(lambda: set(LINES) <= set(doc.text().split("\n")), 5)
    print(repr(doc.text()), doc.marks())
    return not set(LINES) <= set(doc.text().split("\n"))


need(not story(LINES[3]), "the control")
verdict(any(story(LINES[1]) for _ in range(12)))

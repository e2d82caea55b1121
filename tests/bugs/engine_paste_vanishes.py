"""A sentence that one lawyer cuts and pastes vanishes if another, who sees the cut, deletes the text around the hole
meanwhile.
"""

from _engine import Doc, differs
from _peers import verdict


def play(name, text, moved, around, instead):
    doc = Doc(text)
    cut = doc.swap("ann", moved, "")
    doc.swap("bob", around, instead)  # Bob's text does not hold the sentence.
    doc.swap("ann", "", moved, before="applies.\n", base=cut["version"])  # Ann has not seen Bob's edit yet.
    want = text.replace(moved, "").replace(around, instead) + moved
    bad = differs(name, doc.text(), want)
    print("  marks", doc.marks())
    return bad


LIST = "1. Fees\n1.1 Fees are due in 30 days.\n1.2 Liability is capped at the fees.\n1.3 Interest runs at 4%.\n2. English law applies.\n"
LINE = "1. Fees are due in 30 days. Liability is capped at the fees. Interest runs at 4%.\n2. English law applies.\n"
verdict(
    any(
        [
            play(
                "a clause moves out of a section that is deleted",
                LIST,
                "1.2 Liability is capped at the fees.\n",
                "1. Fees\n1.1 Fees are due in 30 days.\n1.3 Interest runs at 4%.\n",
                "",
            ),
            play(
                "a sentence moves, and the two beside it are made one",
                LINE,
                "Liability is capped at the fees. ",
                "30 days. Interest ",
                "",
            ),
        ]
    )
)

"""With no race, a paste takes along what someone else has typed since at the place of the cut, or leaves a stray space
there.
"""

from _engine import Doc, differs
from _peers import verdict


def play(name, text, moved, old, instead, before=""):
    doc = Doc(text)
    doc.swap("ann", moved, "")
    doc.swap("bob", old, instead, before)
    seen = doc.text()
    doc.edit("ann", len(seen), 0, moved)
    return differs(name, doc.text(), seen + moved)


TWO, ONE = "2. Liability is capped.\n3. Notice is written.", "Liability is capped at the fees. "
verdict(
    any(
        [
            play(
                "Bob fills the empty line",
                f"1. Fees are due.\n{TWO}\n4. English law applies.\n",
                TWO,
                "",
                "Reserved.",
                "due.\n",
            ),
            play(
                "Bob joins the two sentences",
                f"1. Fees are due in 30 days. {ONE}Interest runs at 4%.\n2. English law applies. ",
                ONE,
                ". I",
                ", and i",
            ),
        ]
    )
)

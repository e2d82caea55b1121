"""A pasted copy that nobody deleted vanishes when its paster and a colleague both delete the original, and edits made
in the copy are lost.
"""

from _engine import Doc, differs
from _peers import verdict

LINE = "2. Liability is capped at the fees.\n"
TEXT = "1. Fees are due in 30 days.\n\n" + LINE + "\n3. English law applies.\n"


def play(name, paster, bobs, want):
    doc = Doc(TEXT)
    both = doc.edit(paster, len(TEXT), 0, LINE)["version"]
    doc.swap(paster, LINE, "")
    doc.swap("bob", *bobs, base=both)  # Bob sees the line twice.
    text = doc.text()
    bad = differs(name, text[text.index("applies.\n") + 9 :], want)
    print("  marks", doc.marks())
    return bad


verdict(
    any(
        [
            play("Bob deletes the first with its blank line", "ann", (LINE + "\n", ""), LINE),
            play("an agent pasted it, and Bob deletes the first", "agent", (LINE, ""), LINE),
            play(
                "Bob deletes words in the copy",
                "ann",
                (" at the fees", "", "applies.\n2. Liability is capped"),
                "2. Liability is capped.\n",
            ),
            play(
                "Bob changes a word in the copy",
                "ann",
                ("capped", "limited", "applies.\n2. Liability is "),
                "2. Liability is limited at the fees.\n",
            ),
        ]
    )
)

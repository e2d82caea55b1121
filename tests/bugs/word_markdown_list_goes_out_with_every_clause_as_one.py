"""A Markdown list with `1.` on every item has clauses 1, 2 and 3, but goes out to Word as 1, 1 and 1."""

from _peers import verdict
from _word import Doc, control, lines


def is_numbered(a, b, c):
    doc = Doc(text=f"{a}. Fees are 500.\n{b}. The cap is 900.\n{c}. Section 2 survives.\n")
    control([it["name"] for it in doc.get("/outline")["clauses"]] == ["1", "2", "3"], "the outline differs")
    out = doc.export()
    print(lines(out["docx"]), out["warnings"])
    return [it[0] for it in Doc(out["docx"]).view().splitlines()] == ["1", "2", "3"]


control(is_numbered(1, 2, 3))
verdict(not is_numbered(1, 1, 1))

"""Emphasis that ends in 19 or 20, and a link to a relative address, go out to Word with their Markdown signs."""

# open: word3-5

from _peers import verdict
from _word import Doc, control, lines


def sent(number, address):
    out = lines(Doc(text=f"__Clause {number}__ applies.\n\nSee [terms]({address}).\n").export()["docx"])
    print(out)
    return out


control(sent(18, "./docs/terms") == ["Clause 18 applies.", "See terms."])
verdict(sent(19, "docs/terms") != ["Clause 19 applies.", "See terms."])

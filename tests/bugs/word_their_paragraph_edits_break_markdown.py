"""Their reply to a Markdown document splits a bold paragraph, or deletes a paragraph or a table's first row. Stars or bars then
go out as words, and our own note, which they never saw, is deleted in their name."""

import re

from _peers import verdict
from _word import BODY, Doc, altered, control, lines, parts, told


def drop(tag, words):
    blocks = lambda docx: re.findall(f"<w:{tag}[ >].*?</w:{tag}>", parts(docx)[BODY], re.DOTALL)
    return lambda docx: altered(docx, (next(it for it in blocks(docx) if words in it), ""))


def split(docx):
    own = next(it for it in re.findall("<w:p[ >].*?</w:p>", parts(docx)[BODY], re.DOTALL) if "GIVEN" in it)
    return altered(docx, (own, own.replace(" ALL IS AS IS.", "") + own.replace("NO WARRANTY IS GIVEN. ", "")))


def is_right(text, change):
    doc = Doc(text=text)
    reply = change(doc.send())
    said, ours = told(doc.take(reply)), lines(doc.send())
    print(said, repr(doc.text()), ours, sep="\n  ")
    return ours == lines(reply) and doc.text().count("floor is 80") == text.count("floor is 80")


WAIVER, NOTE = "NO WARRANTY IS GIVEN. ALL IS AS IS.", "<!-- Our floor is 80 -->\n\n"
TABLE = "Intro.\n\n| Item | Fee |\n|---|---|\n| Setup | 100 |\n| Help | 200 |\n\nEnd.\n"
control(is_right(f"Intro.\n\n{WAIVER}\n\nEnd.\n", split) and is_right(TABLE, drop("tr", "Setup")))
control(is_right(f"Intro.\n\nAudits are allowed.\n\nThe price is 100.\n\n{NOTE}End.\n", drop("p", "Audits")))
cases = [
    is_right(f"Intro.\n\n**{WAIVER}**\n\nEnd.\n", split),
    is_right(TABLE, drop("tr", "Item")),
    is_right(f"Intro.\n\nAudits are allowed.\n\n{NOTE}The price is 100.\n\nEnd.\n", drop("p", "Audits")),
]
verdict(not all(cases))

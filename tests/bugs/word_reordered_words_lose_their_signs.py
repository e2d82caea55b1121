"""A rewrite swaps two phrases and repeats the view's signs. A raised 6 becomes plain, so the contract says 106,
with no warning. In the control the phrases keep their order."""

import re

from _peers import verdict
from _word import BODY, Doc, clause, control, parts, r, word_file

RAISED = '<w:vertAlign w:val="superscript"/>'
FILES = [
    word_file(clause("The office has 500 m", r("2", RAISED), " and may emit 10", r("6", RAISED), " g a year.")),
    word_file(clause("The office has ", r("30", "<w:strike/>"), "60 desks and may be used at all hours of the year.")),
]


def keeps(docx: str, new: str) -> bool:
    doc = Doc(docx)
    said = doc.edit({"text": re.sub("(has .*) and (may .* year)", new, doc.view())}, base=doc.get()["version"])
    print(repr(doc.view()), said.get("warnings"))
    count = lambda file: len(re.findall("superscript|w:strike", parts(file)[BODY]))
    return count(doc.export()["docx"]) == count(docx)


control(all(keeps(it, r"\1 and also \2") for it in FILES))
verdict(not all(keeps(it, r"\2 and \1") for it in FILES))

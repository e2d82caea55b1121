"""Words that a rewrite puts outside a view's `~~` go out struck through, with no warning: a new sentence after a struck one,
and 45 in place of `~~30~~60`. In the control the new sentence follows plain words."""

import re

from _peers import verdict
from _word import BODY, ET, Doc, W, clause, control, parts, r, word_file, words_of

FILE = word_file(
    clause("Pay in ", r("30", "<w:strike/>"), "60 days."), clause("Ship. ", r("No refunds are due.", "<w:strike/>"))
)


def is_struck(pattern: str, new: str, word: str) -> bool:
    doc = Doc(FILE)
    said = doc.edit({"text": re.sub(pattern, new, doc.view("markdown"))}, base=doc.get()["version"])
    print(repr(doc.view("markdown")), said.get("warnings"), said.get("restyled"))
    runs = ET.fromstring(parts(doc.send())[BODY]).iter(W + "r")
    return any(word in words_of(it) and it.find(f"{W}rPr/{W}strike") is not None for it in runs)


control(not is_struck(r"days\.", "days. Refunds take a week.", "week"))
verdict(any([is_struck(r"due\.~~", "due.~~ Refunds take a week.", "week"), is_struck("~~30~~60", "45", "45")]))

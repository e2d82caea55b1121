"""Sentences that only have a heading's style are headings of the outline, with all their words as a title."""

from _peers import verdict
from _word import Doc, p, word_file

LONG = "The Supplier shall provide the Services with all due care. It shall report monthly on all matters that arise."
LINES = ["Governing law.", "What happens if the Buyer does not pay on time", "1. " + LONG, LONG, "2. " + LONG]
doc = Doc(word_file(*(p(it, props='<w:outlineLvl w:val="0"/>') for it in LINES)))
print(clauses := doc.get("/outline")["clauses"])
verdict([it["name"] for it in clauses] != ["Governing law", LINES[1], "1", "2"] or "arise" in str(clauses))

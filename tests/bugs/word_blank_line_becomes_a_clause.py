"""A blank line between two new paragraphs becomes an empty numbered clause of a Word document."""

from _peers import verdict
from _word import Doc, clause, p, word_file

wrong = False
for edit in (
    {"find": "Pay now.", "replace": "Pay now.\n\nTax is extra."},
    {"clause": "1", "text": "1. Pay now.\n\nTax is extra."},
):
    doc = Doc(word_file(clause("Pay now."), clause("Law is English."), p("End.")))
    doc.edit(edit, base=doc.get()["version"])
    print(repr(doc.view()))
    wrong |= doc.view() != "1. Pay now.\n2. Tax is extra.\n3. Law is English.\nEnd.\n"
verdict(wrong)

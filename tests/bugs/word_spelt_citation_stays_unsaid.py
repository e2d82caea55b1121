"""Renumbering leaves `Section two (2)` with no warning, and makes `Section 3 (two)` of `Section 2 (two)`."""

from _peers import verdict
from _word import Doc

wrong = False
for cited in "Section two (2)", "Section 2 (two)":
    doc = Doc(text=f"1. Scope. All.\n\n2. Fees. Pay.\n\n3. Notice. See {cited} for fees.\n")
    added = doc.edit({"add_clause": {"text": "Tax. None.", "after": "1"}})
    print(repr(doc.text()), added.get("warnings"))
    wrong |= f"4. Notice. See {cited}" not in doc.text() or "typed_reference" not in str(added.get("warnings"))
verdict(wrong)

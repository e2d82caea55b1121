"""A new clause cites clause 3 of its `base`. If a colleague has renumbered since, it is saved, and cites another clause."""

from _peers import verdict
from _word import Doc, control

doc = Doc(text="1. Fees. Pay.\n\n2. Term. One year.\n\n3. Law. English.\n\n4. End. Done.\n")
base = doc.get()["version"]
doc.edit({"add_clause": {"text": "Scope. All.", "before": "1"}})


def added(text):
    return doc.attempt("/edits", edits=[{"add_clause": {"text": text, "after": "Term"}}], base=base)


status, reply = added("Cap. See clause 3.")
control(added("Notice. Give 3 days.")[0] == 200, "a number that cites nothing is no obstacle")
print(reply, repr(doc.text()))
verdict(
    status != 409 or reply["error"]["code"] != "conflict" or reply["error"]["passages"][0]["text"] != "4. Law. English."
)

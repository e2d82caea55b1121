"""A revert of one edit with `keep` changes the text, if an earlier revert has kept the passage that holds that edit."""

from _engine import Doc, differs
from _peers import need, verdict

doc = Doc("Buyer shall pay within 30 days.")
first = doc.swap("agent", "30", "60")
doc.swap("ann", "", "promptly ", before="shall ")
doc.swap("agent", doc.text(), "Payment is on delivery.")
doc.revert(run=first["run"], contested="keep")
before = doc.text()
need(before == "Payment is on delivery.", before)
doc.revert(first=first["change"], last=first["change"], contested="keep")
verdict(differs("a second revert, of the first edit, with `keep`", doc.text(), before))

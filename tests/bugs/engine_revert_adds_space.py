"""Taking back a run that nobody came near adds a space, if an earlier revert had restored the text beside it."""

from _engine import Doc, differs
from _peers import need, verdict

doc = Doc("See Section 2 below.")
doc.revert(run=doc.swap("agent", "2", "3")["run"])
doc.swap("ann", "", "(a)", before="Section 2")
before = doc.text()
need(before == "See Section 2(a) below.", before)
done = doc.revert(run=doc.swap("agent2", "2", "7")["run"])
print("kept", done["kept"], "check", done["check"])
verdict(differs("an edit and its revert", doc.text(), before))

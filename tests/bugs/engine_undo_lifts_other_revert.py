"""Undoing the revert of an author also lifts an earlier revert, by first and last change, of one of their runs."""

from _engine import Doc, differs
from _peers import need, verdict

doc = Doc("Pay within 30 days.\nThe cap is $500.\n")
runs = [doc.open("agent"), doc.open("agent")]
first = doc.swap("agent", "30", "90", run=runs[0])["change"]
doc.swap("agent", "500", "5", run=runs[1])
for run in runs:
    doc.post("agent", f"/runs/{run}/close", {})
doc.revert(first=first, last=first)
before = doc.text()
everything = doc.revert(author="agent")
need("$500" in doc.text(), "the author was not taken back")
doc.undo(everything)
verdict(differs("a revert of the author, and its undo", doc.text(), before))

"""`keep` does not keep a passage whose run cut it, pasted it and took the paste back with Ctrl-Z: the cut text returns."""

from _engine import Doc, differs, need
from _peers import verdict

MOVED = "Liability is capped. "
doc = Doc("Fees are due. " + MOVED + "Interest runs.\nLaw applies. ")
run = doc.swap("ann", MOVED, "")["run"]
paste = doc.edit("ann", len(doc.text()), 0, MOVED)["change"]
doc.post("ann", "/edits/undo", {"first": paste, "last": paste})
doc.swap("bob", "", "Late ", before="due. ")
before = doc.text()
shown = doc.revert(run=run, dry_run=True)["contested"]
need(len(shown) == 1, "no passage is contested")
print("the preview's readings:", shown[0]["readings"])
doc.revert(run=run, contested="keep")
verdict(differs("a revert that keeps the run's only passage", doc.text(), before))

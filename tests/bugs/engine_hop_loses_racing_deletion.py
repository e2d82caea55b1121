"""A word that is typed beside hidden text shows again if a colleague deletes it just as the space after it is typed."""

from _engine import Doc, differs
from _peers import verdict

doc = Doc("Send a correct invoice.")
doc.swap("agent", "correct", "valid")
doc.keys("ann", len("Send a "), "new")
seen = doc.version()
doc.keys("ann", len("Send a new"), " ")
doc.swap("bob", "new", "", base=seen)
verdict(differs("Bob deletes the word", " ".join(doc.text().split()), "Send a valid invoice."))

"""Ctrl-Z leaves a word of its author that nobody changed, and neither its reply nor the document's places say so."""

import json

from _engine import Doc
from _peers import verdict

doc = Doc("Interest runs at four percent. Notices go by post.")
run = doc.open("ann")
first = doc.swap("ann", "four percent", "ninety points", run=run)["change"]
last = doc.swap("ann", "post", "courier", run=run)["change"]
doc.swap("lee", "points", "cents")
reply = doc.post("ann", "/edits/undo", {"run": run, "first": first, "last": last})
text, places = doc.text(), doc.get("/places")
print(f"text   {text!r}\nreply  {reply}\nplaces {places}")
is_hidden = "ninety" in text and "ninety" not in json.dumps([reply, places])
verdict(is_hidden or "courier" in text or "cents" not in text)

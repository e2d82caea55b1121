"""A text of 4 million characters gets 413 for its redline and its return, on a peer with memory to spare. 0.5.0 served both."""

# needs: release, memory

from _peers import call, new, ok, token, up, verdict
from _scale import prose

[peer], ada = up(1, cap=4 << 30), token("ada")
doc, base = new(peer, ada, prose(4_000_000))
ok(peer, ada, doc + "/edits", {"base": base, "edits": [{"at": 0, "insert": "Now "}]})
sent = ok(peer, ada, doc + "/exports", {"to": "Acme"})["docx"]
calls = {"/exports": {"since": "original"}, "/imports": {"docx": sent, "from": "Acme"}}
statuses = [call(peer, ada, doc + path, body, timeout=400)[0] for path, body in calls.items()]
print(statuses)
verdict(not all(200 <= status < 300 for status in statuses))

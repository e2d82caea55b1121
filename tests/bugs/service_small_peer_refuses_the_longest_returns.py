"""A peer of 2 GiB refuses the return of 6 million characters by its estimate. An idle peer of 0.5.0 took it."""

# open: large-word-work-refused
# needs: release, memory

from _peers import call, new, ok, token, up, verdict
from _scale import prose

[peer], ada = up(1), token("ada")
doc, _ = new(peer, ada, prose(6_000_000))
sent = ok(peer, ada, doc + "/exports", {"to": "Acme"})["docx"]
status, reply = call(peer, ada, doc + "/imports", {"docx": sent, "from": "Acme"}, timeout=400)
print(status, reply.get("error"))
verdict(status not in (201, 202))

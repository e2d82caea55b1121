"""A run of over 4 million characters in over a million lines gets 413 for its redline."""

# needs: release, memory

from _peers import call, new, ok, token, up, verdict

[peer], lee = up(1), token("lee")
doc, base = new(peer, lee, "One.\n")
lines = {"at": 0, "delete": 0, "insert": "Fee.\n" * 1_100_000}
run = ok(peer, lee, doc + "/edits", {"base": base, "edits": [lines]})["run"]
status, reply = call(peer, lee, f"{doc}/runs/{run}/passages", timeout=400)
print(status, reply.get("error"))
verdict([passage["written"] for passage in reply.get("passages", [])] != [lines["insert"]])

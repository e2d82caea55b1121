"""`original` gets 413 for a passage in which someone else has written over 4 million characters."""

# open: service-13
# needs: release, memory

from _peers import call, new, ok, token, up, verdict

[peer], TEXT = up(1), "One.\nPay within 30 days.\nTwo.\n"
lee, bot = token("lee"), token("bot", "agent")
doc, base = new(peer, lee, TEXT)
made = ok(peer, bot, doc + "/edits", {"base": base, "edits": [{"at": 16, "delete": 2, "insert": "sixty long"}]})
typed = {"at": 22, "delete": 0, "insert": "very " * 900_000}
ok(peer, lee, doc + "/edits", {"base": made["version"], "edits": [typed]})
status, reply = call(peer, lee, doc + "/reverts", {"run": made["run"], "contested": "original"}, timeout=400)
print(status, reply.get("error"))
verdict(ok(peer, lee, doc)["text"] != TEXT)

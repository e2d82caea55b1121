"""`original` gets 413 for one contested passage of over 4 million characters."""

# needs: release, memory

from _peers import call, new, ok, token, up, verdict

[peer], TEXT = up(1), "One.\nPay within 30 days.\nTwo.\n"
lee, bot = token("lee"), token("bot", "agent")
doc, base = new(peer, lee, TEXT)
draft = {"at": 5, "delete": 4, "insert": "The fee is due. " * 300_000}
made = ok(peer, bot, doc + "/edits", {"base": base, "edits": [draft]})
ok(peer, lee, doc + "/edits", {"base": made["version"], "edits": [{"at": 16_009, "delete": 3, "insert": "tax"}]})
status, reply = call(peer, lee, doc + "/reverts", {"run": made["run"], "contested": "original"}, timeout=400)
print(status, reply.get("error"))
verdict(ok(peer, lee, doc)["text"] != TEXT)

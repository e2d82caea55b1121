"""`original` gets 413 for a passage in which someone else has written over 4 million characters."""

# needs: release, memory

from _peers import call, new, ok, token, up, verdict
from _scale import most_mib

[peer], TEXT = up(1), "One.\nPay within 30 days.\nTwo.\n"
lee, bot = token("lee"), token("bot", "agent")


def is_restored(words):
    doc, base = new(peer, lee, TEXT)
    made = ok(peer, bot, doc + "/edits", {"base": base, "edits": [{"at": 16, "delete": 2, "insert": "sixty long"}]})
    typed = {"at": 22, "delete": 0, "insert": "very " * words}
    seen = ok(peer, lee, doc + "/edits", {"base": made["version"], "edits": [typed]})["version"]
    revert = {"run": made["run"], "contested": "original", "previewed": seen}
    status, reply = call(peer, lee, doc + "/reverts", revert, timeout=400)
    print(status, reply.get("error"), most_mib(peer), "MiB")
    return ok(peer, lee, doc)["text"] == TEXT


verdict(not all(map(is_restored, [900_000, 1_990_000])))

"""The choice `original` brings a value back against the one that was typed over it, as in `8.8%31.5%`."""

from _peers import confirmed, new, ok, token, up, verdict

peer = up()[0]
ada, lee, bot = token("ada"), token("lee"), token("bot", "agent")
doc, _ = new(peer, ada, "Escrow vendor 8.8% infringe respond.\n")
lawyer, agent = (ok(peer, who, doc + "/runs", {})["run"] for who in (lee, bot))


def splice(who, run, at, delete, insert=""):
    edits = [{"at": at, "delete": delete, "insert": insert}]
    ok(peer, who, doc + "/edits", {"run": run, "base": ok(peer, ada, doc)["version"], "edits": edits})


ok(peer, bot, doc + "/edits", {"run": agent, "edits": [{"find": " respond", "replace": ""}]})
start = len("Escrow ")
for at in reversed(range(start, start + len("vendor 8.8%"))):
    splice(lee, lawyer, at, 1)
for at, key in enumerate("31.5%", start):
    splice(lee, lawyer, at, 0, key)
splice(lee, lawyer, start, len("31.5% infringe"), "protect")
if ok(peer, ada, doc)["text"] != "Escrow protect.\n":
    raise SystemExit(2)
confirmed(peer, ada, doc + "/reverts", {"run": agent, "contested": "original"})
text = ok(peer, ada, doc)["text"]
print(repr(text))
verdict("%3" in text)

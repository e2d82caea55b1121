"""Over the live socket, Ctrl-Z leaves a word of its author that nobody changed, and its answer does not say so."""

from _live import Live
from _peers import give_up, new, ok, token, up, verdict
from _probes import text

peer = up()[0]
ann, lee = token("ann"), token("lee")
doc, _ = new(peer, ann, "Interest runs at four percent.")
edit = ok(peer, ann, doc + "/edits", {"edits": [{"find": "four percent", "replace": "ninety points"}]})
ok(peer, lee, doc + "/edits", {"edits": [{"find": "points", "replace": "cents"}]})
live = Live(peer, doc, ann, 60)
version = live.get("welcome")["version"]
live.send({"undo": {"n": 1, "run": edit["run"], "base": version, "first": edit["change"], "last": edit["change"]}})
while (answer := live.get("change")).get("n") != 1:
    pass
now = text(peer, ann, doc)
print(repr(now), answer)
if "cents" not in now:
    give_up("Lee's word is gone")
verdict("ninety" in now and "ninety" not in str(answer.get("kept")))

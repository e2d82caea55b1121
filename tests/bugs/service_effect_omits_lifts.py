"""The effect of taking back an author leaves out what lifting that author's reverts did to the text."""

from _peers import new, ok, token, up, verdict
from _probes import text

p = up()[0]
ada, ben, agent = token("ada"), token("ben"), token("drafter", "agent", "--reviewer")
doc, _ = new(p, ada, "Pay within 30 days. The law of England applies.")
ok(
    p,
    agent,
    doc + "/reverts",
    {"run": ok(p, ben, doc + "/edits", {"edits": [{"find": "England", "replace": "Scotland"}]})["run"]},
)
ok(p, agent, doc + "/edits", {"edits": [{"find": "30", "replace": "90"}]})
before, pairs = text(p, ada, doc), lambda reply: [(h["removed"], h["inserted"]) for h in reply["hunks"]]
preview = ok(p, ada, doc + "/reverts", {"author": "drafter", "dry_run": True})
effect = ok(p, ada, f"{doc}/reverts/{ok(p, ada, doc + '/reverts', {'author': 'drafter'})['revert']}/effect")
print(repr(before), "->", repr(text(p, ada, doc)), "\npreview:", pairs(preview), "\neffect: ", pairs(effect))
for h in reversed(effect["hunks"]):
    before = before[: h["at"]] + h["inserted"] + before[h["at"] + len(h["removed"]) :]
verdict(before != text(p, ada, doc) or "Scotland" not in before)

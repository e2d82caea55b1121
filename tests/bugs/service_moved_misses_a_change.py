"""A revert does less than its preview showed, because someone typed in the same number meanwhile, and `moved` does not
say so.
"""

from _peers import new, ok, token, up, verdict
from _probes import text

p = up()[0]
ada, ben, agent, bad = token("ada"), token("ben"), token("drafter", "agent"), False
for typed in (
    {"at": 17, "delete": 1, "insert": "5"},
    {"at": 42, "delete": 4, "insert": "email"},
):  # in the number, and far from it
    doc, version = new(p, ada, "The cap is $250,000 a year. Notices go by post.")
    run = ok(p, agent, doc + "/edits", {"base": version, "edits": [{"at": 12, "delete": 1, "insert": "7"}]})["run"]
    preview = ok(p, ada, doc + "/reverts", {"run": run, "dry_run": True})
    ok(p, ben, doc + "/edits", {"base": preview["version"], "edits": [typed]})
    reply = ok(p, ada, doc + "/reverts", {"run": run, "previewed": preview["version"]})
    effect = ok(p, ada, f"{doc}/reverts/{reply['revert']}/effect")
    shown, done = ([(h["removed"], h["inserted"]) for h in x["hunks"]] for x in (preview, effect))
    print(f"preview {shown}, effect {done}, moved: {reply.get('moved', False)} -> {text(p, ada, doc)!r}")
    bad |= reply.get("moved", False) != (shown != done)
verdict(bad)

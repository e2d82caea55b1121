"""A plain agent that takes back its own run with the choice `keep` makes its words outlast a reviewer's revert and a
complete sweep.
"""

from _peers import call, new, ok, token, up, verdict
from _probes import text

p = up()[0]
ada, agent = token("ada"), token("drafter", "agent")
ORIGINAL = "Liability is capped at the fees. Pay within 30 days."
doc, _ = new(p, ada, ORIGINAL)
runs = []
for find, replace in (("capped at the fees", "wholly excluded for all losses"), ("all losses", "all direct losses")):
    runs.append(ok(p, agent, doc + "/runs", {"label": "Terms"})["run"])
    ok(p, agent, doc + "/edits", {"run": runs[-1], "edits": [{"find": find, "replace": replace}]})
    ok(p, agent, f"{doc}/runs/{runs[-1]}/close", {})
print(
    "the agent takes back its first run with `keep`:",
    call(p, agent, doc + "/reverts", {"run": runs[0], "contested": "keep"})[0],
)
status, sweep = call(p, ada, "/sweeps", {"author": "drafter"})
swept = text(p, ada, doc)
print(
    "Ada's sweep:",
    status,
    "complete:",
    sweep.get("complete"),
    "kept:",
    [(k["kind"], k["text"]) for d in sweep.get("docs", []) for k in d["kept"]],
    "->",
    repr(swept),
)
reply = ok(p, ada, doc + "/reverts", {"run": runs[0]})
print(
    "Ada's revert of that run: changed",
    reply["changed"],
    "->",
    repr(text(p, ada, doc)),
    "; places:",
    len(ok(p, ada, doc + "/places")["spots"]),
)
verdict(swept != ORIGINAL)

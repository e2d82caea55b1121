"""An agent drops an item of a list by quote, a lawyer types it back before the next comma, and the revert shows it
twice.
"""

from _peers import new, ok, token, up, verdict

p = up()[0]
ada, agent = token("ada"), token("drafter", "agent")
text = "Goods ship by road, rail, and sea to the buyer. Risk passes on delivery.\n"
D, _ = new(p, ada, text)
at = text.index(", rail")
run = ok(p, agent, D + "/runs", {"label": "Trim"})["run"]
version = ok(p, agent, D + "/edits", {"run": run, "edits": [{"find": "road, rail, and", "replace": "road, and"}]})[
    "version"
]
for n, key in enumerate(", rail"):
    version = ok(p, ada, D + "/edits", {"base": version, "edits": [{"at": at + n, "delete": 0, "insert": key}]})[
        "version"
    ]
ok(p, ada, D + "/reverts", {"run": run})
got = ok(p, ada, D)["text"]
print(repr(got))
verdict(got != text)

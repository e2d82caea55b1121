"""A sweep takes back two runs. A reviewer brings back the first alone. The sweep's revert, which still holds the second, is then called
`restored`, nobody is named as having taken that run back, and the agent can put it back itself. CONTROL=1 leaves the first run as it is.
"""

import os

from _peers import call, new, ok, token, up, verdict

P = up(3)[0]
ada, bob, bot = token("ada"), token("bob"), token("bot", "agent")
doc, _ = new(P, ada, "Pay in 30 days.\n\nThe fee is $100.")
runs = []
for old, written in ("30", "60"), ("$100", "$900"):
    runs.append(ok(P, bot, doc + "/runs", {"label": "terms"})["run"])
    ok(P, bot, doc + "/edits", {"run": runs[-1], "edits": [{"find": old, "replace": written}]})
sweep = ok(P, ada, "/sweeps", {"author": "bot"})["sweep"]


def revert_and_undo(who, run):
    revert = ok(P, who, doc + "/reverts", {"run": run})["revert"]
    return call(P, who, f"{doc}/reverts/{revert}/undo", {})[0]


if not os.environ.get("CONTROL"):
    revert_and_undo(bob, runs[0])
state = ok(P, ada, f"/sweeps/{sweep}")["docs"][0]["state"]
refusal = call(P, bot, doc + "/edits", {"run": runs[1], "edits": [{"find": "fee", "replace": "price"}]})[1]["error"]
print(repr(ok(P, ada, doc)["text"]), "the sweep says:", state, "| an edit of the second run gets:", refusal["message"])
status = revert_and_undo(bot, runs[1])
print("the agent's undo:", status, repr(text := ok(P, ada, doc)["text"]))
verdict("$900" in text or "reverted_by" not in refusal or state == "restored")

"""A restore of a version in which an agent's open run stood taken back leaves that run free to go on.

With `--control` the run is taken back again by a redo, and not by a restore.
"""

import sys

from _peers import call, need, new, ok, token, up, verdict

TEXT = "Fee: 100.\nTerm: 12 months.\n"
peer, ada, bot = up()[0], token("ada"), token("bot", "agent")
doc, _ = new(peer, ada, TEXT)
run = ok(peer, bot, doc + "/runs", {"label": "redraft"})["run"]
ok(peer, bot, doc + "/edits", {"run": run, "edits": [{"find": "100", "replace": "900"}]})
revert = ok(peer, ada, doc + "/reverts", {"run": run})["revert"]
without = ok(peer, ada, doc)["version"]
undo = ok(peer, ada, f"{doc}/reverts/{revert}/undo", {})["revert"]
if "--control" in sys.argv:
    ok(peer, ada, f"{doc}/reverts/{undo}/undo", {})
else:
    ok(peer, ada, doc + "/edits", {"base": ok(peer, ada, doc)["version"], "edits": [{"restore": without, "leave": []}]})
need(ok(peer, ada, doc)["text"] == TEXT, "the run is not out")
state = ok(peer, ada, f"{doc}/reverts/{revert}")["state"]
status, _ = call(peer, bot, doc + "/edits", {"run": run, "edits": [{"find": "12", "replace": "36"}]})
print(f"The revert is {state}. The agent gets {status}:", repr(text := ok(peer, ada, doc)["text"]))
verdict(text != TEXT)

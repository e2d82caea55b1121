"""A removed user and a revoked token write on a server that restarted alone, and their edits enter every replica
unmarked.
"""

import time

from _cluster import ADMIN, cluster, cut, heal, settle, text
from _peers import call, give_up, new, ok, token, verdict
from _user import Mcp

a, b, c = peers = cluster(3)
ada, eve, bot = token("ada"), token("eve"), token("bot", "agent")
doc, _ = new(a, ada, "Pay 100 within 30 days.", authors=["ada", "eve", "bot"])
settle(peers)
c.stop()
ok(a, ada, doc + "/share", {"authors": ["ada", "bot"]})["saved"] and ok(a, ADMIN, "/tokens/revoke", {"token": bot})[
    "saved"
] or give_up("not saved")
cut([c], [a, b])
c.start()
time.sleep(4)
codes = [
    call(c, who, doc + "/edits?stale=true", {"wait_ms": 100, "edits": [{"find": old, "replace": now}]})[0]
    for who, old, now in ((eve, "100", "999"), (bot, "30", "3"))
]
heal()
settle(peers)
time.sleep(1)
end, marks = text(a, doc), ok(a, ada, doc + "/places")
print(
    "after the saved removal and revocation, their edits got",
    codes,
    "| every replica now reads",
    repr(end),
    "| marks:",
    len(marks["places"] + marks["check"]),
)
verdict(
    end != "Pay 999 within 3 days."
    or "unauthorized" not in str(Mcp([a["url"]], ada).tool("list_places", doc))
    or [(it["why"], it["text"], [by["author"] for by in it["by"]]) for it in marks["check"]]
    != [("unauthorized", "999 within 3", ["bot", "eve"])]
    or not ok(c, ada, doc + "/edits", {"edits": [{"find": "Pay", "replace": "Settle"}]})["saved"]
)

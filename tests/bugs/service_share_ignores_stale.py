"""On a peer that has started alone, `?stale=true` is ignored by `share`, so nobody can be removed from a document
there.
"""

import time

from _cluster import kill, servers
from _peers import call, new, ok, token, verdict

a, b, c = servers()
ada, eve = token("ada"), token("eve")
doc, _ = new(c, ada, "Pay within 30 days.", authors=["ada", "eve"])
time.sleep(0.5)
kill(a, b, c)
c.start()
ok(c, ada, doc + "/rename?stale=true", {"title": "Fees", "wait_ms": 0})
ok(c, ada, doc + "/edits?stale=true", {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 0})
status, reply = call(c, ada, doc + "/share?stale=true", {"authors": ["ada"], "wait_ms": 500})
reads = call(c, eve, doc + "?stale=true")[0]
print("a rename and an edit were taken; share:", status, reply.get("error"), "; Eve reads:", reads)
verdict(status >= 300 or reads != 403)

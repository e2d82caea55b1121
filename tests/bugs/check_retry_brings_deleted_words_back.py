"""A keyed edit without a run is taken by two peers. A lawyer deletes its words, that is saved, and they come back when
the other copy arrives.
"""

import sys
import time

from _check import cluster, safe, start, stop
from _peers import new, ok, token, verdict

a, b, c = cluster()
agent, lee = token("agent", "agent"), token("lee")
docs = [new(a, lee, "The Supplier is liable for all losses.")[0] for _ in range(12)]
safe(a)
request = {"key": "agent-1", "edits": [{"find": "all losses", "replace": "all losses without any limit"}]}
stop(a, b)
first = [ok(c, agent, doc + "/edits", {**request, "wait_ms": 0}) for doc in docs]
time.sleep(0.5)
stop(c)  # Not saved, so the agent tries another peer
start(a, b)
for doc in docs:
    ok(a, agent, doc + "/edits", request)
    seen = ok(a, lee, doc)
    reply = ok(
        a,
        lee,
        doc + "/edits",
        {
            "base": seen["version"],
            "edits": [{"at": seen["text"].index(" without"), "delete": len(" without any limit")}],
        },
    )
    if not reply["saved"] or "without" in ok(b, lee, doc + "?after=" + reply["version"])["text"]:
        print("set-up failed: the deletion was not saved")
        sys.exit(2)
start(c)
safe(a)
time.sleep(2)
safe(a)
texts = [ok(a, lee, doc + "?after=" + reply["version"])["text"] for doc, reply in zip(docs, first, strict=False)]
for text in set(texts):
    print(texts.count(text), "of 12:", repr(text))
verdict(set(texts) != {"The Supplier is liable for all losses."})

"""A keyed revert that two peers took, one before and one after seeing an undo, is two reverts: both are listed, and an
undo by the first name does nothing.
"""

from _check import cluster, safe, start, stop
from _peers import new, ok, token, verdict

a, b, c = cluster()
agent, ann, rita = token("agent", "agent"), token("ann"), token("rita")
doc, version = new(a, ann, "Pay within 30 days.")
run = ok(a, agent, doc + "/runs", {"label": "x"})["run"]
ok(a, agent, doc + "/edits", {"run": run, "base": version, "edits": [{"find": "30", "replace": "60"}]})
ok(a, agent, doc + f"/runs/{run}/close", {})
earlier = ok(a, ann, doc + "/reverts", {"run": run})["revert"]
safe(a)
stop(c)
ok(a, ann, doc + f"/reverts/{earlier}/undo", {})
stop(a, b)  # The third peer misses the undo
request = {"run": run, "key": "rita-1", "wait_ms": 200}
start(c, ready=False)
first = ok(c, rita, doc + "/reverts?stale=true", request)
stop(c)  # Not saved, so Rita's client tries another peer
start(a, b)
second = ok(a, rita, doc + "/reverts", {**request, "wait_ms": 5000})
start(c)
safe(a)
ok(a, ann, doc + "?after=" + first["version"])
listed = [r["revert"] for r in ok(a, ann, doc + "/reverts")["reverts"] if r["author"] == "rita"]
print(
    "one key, answered as", first["revert"], "and", second["revert"], "| listed:", listed, "|", ok(a, ann, doc)["text"]
)
undo = ok(a, ann, doc + f"/reverts/{first['revert']}/undo", {})
text = ok(a, ann, doc)["text"]
print("after an undo by the first name:", undo["state"], "|", text)
verdict(len(listed) != 1 or text != "Pay within 60 days.")

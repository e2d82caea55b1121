"""A revert of a run's clause, asked of a peer that has only part of the run, is saved with the rest left standing. A
revert of the whole run would wait.
"""

import signal
import sys

from _cluster import kill, safe, servers
from _peers import call, new, ok, token, verdict

a, b, c = servers()
agent, rita = token("agent", "agent"), token("rita")
TEXT = "1. Fees. Pay within 30 days, by post.\n\n2. Term. One year.\n"
doc, version = new(a, rita, TEXT)
run = ok(a, agent, doc + "/runs", {"label": "x"})["run"]


def edit(find, replace):
    global version
    reply = ok(a, agent, doc + "/edits", {"run": run, "base": version, "edits": [{"find": find, "replace": replace}]})
    version = reply["version"]
    if not reply["saved"]:
        print("set-up failed: an edit was not saved")
        sys.exit(2)


edit("30", "60")
edit("One year", "Two years")
safe(a)
kill(c)
edit("post", "fax")
ok(a, agent, doc + f"/runs/{run}/close", {})  # Saved on two machines, while the third misses it
for p in (a, b):
    p["process"].send_signal(signal.SIGSTOP)
c.start()
print("the whole run:", call(c, rita, doc + "/reverts?stale=true", {"run": run, "wait_ms": 500})[0])
status, reply = call(c, rita, doc + "/reverts?stale=true", {"run": run, "clause": "1", "wait_ms": 500})
print("clause 1:", status, reply.get("state") or reply)
for p in (a, b):
    p["process"].send_signal(signal.SIGCONT)
safe(a)
if status >= 400:
    reply = ok(c, rita, doc + "/reverts", {"run": run, "clause": "1"})  # Refusing is right, if it works later
text = ok(a, rita, doc + "?after=" + reply["version"])["text"]
print(repr(text))
verdict(text != TEXT.replace("One year", "Two years"))

"""An offline laptop refuses to take back a clause of a run that was written and closed on a server."""

import subprocess
from pathlib import Path

from _cluster import kill, laptop, ready, servers, start
from _peers import R, call, new, ok, token, verdict, wait_for
from _probes import text

TERMS = "1. Fees. Pay within 30 days.\n\n2. Term. One year.\n\n3. Notices. By post.\n"
peers = servers()
ada, agent = token("ada"), token("drafter", "agent")
doc, _ = new(peers[0], ada, TERMS)
own, _ = laptop(4, "ada")
start([own], peers[:1])
ready(own)
subprocess.run([R, "pin", doc[6:], "--url", own["url"], "--token", ada], check=True, capture_output=True)


def edit(peer, tok, run, find, replace):
    return ok(peer, tok, doc + "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})


whole = ok(peers[0], agent, doc + "/runs", {"label": "Whole"})["run"]
edit(peers[0], agent, whole, "30", "60")
edit(peers[0], agent, whole, "One year", "Two years")
ok(peers[0], agent, f"{doc}/runs/{whole}/close", {})
partial = ok(peers[0], ada, doc + "/runs", {"label": "Partial"})["run"]
edit(peers[0], ada, partial, "post", "fax")
wait_for(lambda: "fax" in text(own, ada, doc), 30, "the laptop to catch up")
last = int(ok(own, ada, doc + "/edits", {"edits": [{"find": "Fees", "replace": "Price"}]})["run"], 16)
# It trusts a close once it has heard from the homes after getting it, and then stores the version that it had.
varint = bytes(last >> at & 127 | 128 * (last >> at > 127) for at in range(0, last.bit_length(), 7))
wait_for(lambda: any(varint in it.read_bytes() for it in Path(own.dir).glob("**/*ends")), 120, "the laptop's check")
own.process.terminate()
own.process.wait()
edit(peers[0], ada, partial, "By", "Only by")
kill(*peers)
own.start()


def revert(run, clause):
    status, reply = call(own, ada, doc + "/reverts?stale=true", {"run": run, "clause": clause, "wait_ms": 1000})
    print("clause", clause, status, reply.get("error", ""))
    return status


ok(own, ada, f"{doc}/runs/{partial}/close?stale=true", {"wait_ms": 1000})
statuses = [revert(whole, "1"), revert(partial, "3")]
kill(own)
own.start()
statuses += [revert(whole, "2"), revert(partial, "3")]
now = text(own, ada, doc + "?stale=true")
print(repr(now))
# The laptop's own close does not show that it has all of a run.
verdict(statuses != [202, 409, 202, 409] or now != TERMS.replace("Fees", "Price").replace("post", "fax"))

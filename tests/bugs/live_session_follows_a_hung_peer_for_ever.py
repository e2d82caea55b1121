"""A Rust `Session` that only follows never leaves a hung peer, if each `next` has a deadline under 12 s.

Each call starts the count of the silence again, so the mirror stays stale, with no error.
"""

# needs: build

# needs: time
import signal

import _session
from _cluster import cluster
from _peers import give_up, new, ok, token, verdict

_session.build()
peers = cluster(3, relayed=False)
ada, ben = token("ada"), token("ben")


def hears(step, seconds):
    doc, _ = new(peers[1], ben, "Pay within 30 days.\n")
    session = _session.Session([p["url"] for p in peers], ada, doc)
    first = session("listen", seconds=1, step=1)["url"]
    hung, well = next(p for p in peers if p["url"] == first), next(p for p in peers if p["url"] != first)
    hung.process.send_signal(signal.SIGSTOP)
    if not ok(well, ben, doc + "/edits", {"edits": [{"find": "30", "replace": "ninety"}]})["saved"]:
        give_up("the edit was not saved")
    heard = session("listen", seconds=seconds, step=step)
    hung.process.send_signal(signal.SIGCONT)
    has_edit = "ninety" in str(heard.get("ok"))
    print(f"next({step} s) for {seconds} s: moved {heard['url'] != first}, edit {has_edit}, error {heard.get('error')}")
    return has_edit or "error" in heard


if not hears(20, 20):
    give_up("one long wait did not bring the edit")
verdict(not hears(1, 45))

"""A Rust `Session` leaves a peer that took its edit. The next peer's refusal is not marked uncertain, yet the edit lands."""

# needs: build

# needs: time
import threading

import _session
from _cluster import cluster, cut, heal, settle, text
from _peers import give_up, new, ok, token, verdict

_session.build()
peers = a, b, c = cluster(3)
ada, ben = token("ada"), token("ben")


def is_true(ben_types):
    doc, _ = new(a, ada, "Pay within 30 days.\n")
    session = _session.Session([a["url"]], ada, doc)
    session("open")
    settle(peers)
    cut([a], [b, c])
    if ben_types:
        ok(a, ben, doc + "/edits", {"edits": [{"find": "30", "replace": "60"}], "wait_ms": 0})
    session("edit", base=ok(a, ada, doc)["version"], splices=[{"at": 0, "insert": "The fee is 500. "}])
    # A session may also wait for its peer.
    timer = threading.Timer(40, heal)
    timer.start()
    answer = session("flush")
    timer.cancel()
    heal()
    settle(peers)
    print({k: answer.get(k) for k in ("code", "uncertain")}, repr(text(c, doc)))
    return answer.get("uncertain") or ("ok" in answer) == ("500" in text(c, doc))


if not is_true(False):
    give_up("the session did not carry its edit over")
verdict(not is_true(True))

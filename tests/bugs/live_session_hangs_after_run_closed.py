"""After `run_closed`, a Rust `Session` that opens another run, as live.md says, waits for ever.

The refused edit stays among the unsaved ones, and `open` and `flush` wait for its `saved` from a peer that is well.
"""

# needs: build

# needs: time
import threading

import _session
from _cluster import cluster
from _peers import give_up, new, ok, token, verdict

_session.build()
peer, ada = cluster(3, relayed=False)[0], token("ada")


def returns(is_closed):
    doc, _ = new(peer, ada, "Pay within 30 days.\n")
    session = _session.Session([peer["url"]], ada, doc)
    run = session("open", automatic=True)["ok"]
    if is_closed:
        # As the peer does after a pause, or when it is drained.
        ok(peer, ada, f"{doc}/runs/{run}/close", {})
    session("edit", splices=[{"at": 0, "insert": "1. "}])
    code, answers = session("flush").get("code"), []
    opening = threading.Thread(target=lambda: answers.append(session("open", automatic=True)), daemon=True)
    opening.start()
    opening.join(40)
    print("the edit:", code, "- the next open:", answers or "no answer in 40 s")
    return answers


threading.excepthook = lambda _: None
if not returns(False):
    give_up("a second run did not open")
verdict(not returns(True))

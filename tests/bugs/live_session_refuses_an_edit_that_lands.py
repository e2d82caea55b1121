"""After an adjusted paste, a Rust `Session` fails the next edit with `conflict`, and says that it takes no effect.

An edit that names its own base is taken by the peer all the same. The caller makes it again, and it shows twice.
"""

# needs: build

# needs: time
import time

import _session
from _cluster import cluster, settle, text
from _network import HOST, relay
from _peers import give_up, new, ok, token, verdict

_session.build()
peers = cluster(3, relayed=False)
ada, ben = token("ada"), token("ben")
LINE, REST = "The Buyer shall pay within 30 days.\n", "The Seller shall deliver the goods.\nNotices are in writing.\n"
# A line with a round trip of 40 ms.
relay(7900, peers[0].port, lambda _: lambda: time.sleep(0.02))
URL = f"http://{HOST}:7900"


def version(session):
    news = [body for message in session("listen", seconds=0.5, step=0.5)["ok"] for body in message.values()]
    return [body["version"] for body in news if body.get("version")][-1]


def note(shown):
    return [{"at": shown.index("Notices"), "insert": "Time is of the essence. "}]


def copies(is_adjusted):
    doc, first = new(peers[0], ada, LINE + REST)
    session = _session.Session([URL], ada, doc)
    session("open")
    session("edit", base=first, splices=[{"at": 0, "delete": len(LINE)}])
    session("flush")
    if is_adjusted:
        ok(peers[0], ben, doc + "/edits", {"base": first, "edits": [{"at": LINE.index("days"), "insert": "working "}]})
    base = version(session)
    shown = text(peers[0], doc + "?at=" + base)
    session("edit", base=base, splices=[{"at": len(shown), "insert": LINE}])
    answers = [session("edit", base=base, splices=note(shown)), session("flush")]
    print("the edit and the flush:", [{k: v for k, v in it.items() if k in ("code", "uncertain")} for it in answers])
    if any(it.get("code") == "conflict" and it["adjusted"] and not it["uncertain"] for it in answers):
        # As clients.md says: flush, read the text at that version, and start another session.
        base = session("flush")["ok"]
        shown = text(peers[0], doc + "?at=" + base)
        if "essence" not in shown:
            session = _session.Session([URL], ada, doc)
            session("open")
            session("edit", base=base, splices=note(shown))
            session("flush")
    settle(peers)
    print(repr(text(peers[1], doc)))
    return text(peers[1], doc).count("essence")


if copies(False) != 1:
    give_up("the edit after a plain paste did not show once")
verdict(copies(True) != 1)

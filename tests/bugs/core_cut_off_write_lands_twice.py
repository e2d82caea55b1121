"""A peer answers `cut_off` without `pending`, but keeps its ballot for another second. A late promise makes it write its plan,
while the client, as documented, has the first peer write `alone`. One call of the Python client then adds its clause twice.

m0 is cut off, and m2 stalls for about two seconds. In the control it stalls for six, so its promise is too late."""
# needs: time

import signal
import sys
import threading
import time

from _cluster import cluster, cut, heal, settle, text
from _peers import ROOT, call, give_up, new, ok, token, verdict

sys.path.insert(0, str(ROOT / "clients/python/src"))
import retract

A, B, C = P = cluster(3)
ada = token("ada")


def by_hand(doc, stall):
    """The steps of api.md."""
    edit = {"key": "k", "edits": [{"find": "pays", "replace": "pays a fee of 5%, and"}]}
    send = lambda peer, query="": call(peer, ada, doc + "/edits" + query, edit)
    replies = [send(A)]
    stall()
    replies.append(send(B, "?resent=true"))
    errors = [reply.get("error", {}) for _, reply in replies]
    print("  ", [(status, it.get("code"), it.get("pending")) for (status, _), it in zip(replies, errors, strict=True)])
    if all(it.get("code") == "cut_off" for it in errors):
        send(A, "?alone=true")
    return lambda: text(B, doc).count("a fee of 5%")


def by_client(doc, stall):
    handle = retract.Client([A["url"], B["url"]], ada, accept_unsaved=True).document(doc[6:])
    stall()
    try:
        handle.comment("30 days", "Too short.")
    except retract.RetractError as error:
        print("  ", repr(error))
    return lambda: len(ok(B, ada, doc + "/comments")["comments"])


def trial(write, seconds):
    doc, _ = new(B, ada, "The buyer pays within 30 days.\n")
    settle(P)
    [ok(p, ada, doc) for p in P]
    cut([A], [B, C])
    time.sleep(4)
    wake = threading.Timer(seconds, C.process.send_signal, [signal.SIGCONT])

    def stall():
        ok(C, ada, doc + "/rename", {"title": "Sale"})
        C.process.send_signal(signal.SIGSTOP)
        wake.start()

    count = write(doc, stall)
    wake.join()
    time.sleep(1)
    heal()
    time.sleep(2)
    settle(P)
    print(f"{write.__name__}, a stall of {seconds} s: the write shows {count()} times", repr(text(B, doc)))
    return count()


if any(trial(write, 6) > 1 for write in (by_hand, by_client)):
    give_up("the control doubles the write")
verdict(max(trial(write, seconds) for write in (by_hand, by_client) for seconds in (1.8, 2.1)) > 1)

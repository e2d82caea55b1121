"""A copy that is retried on another server is `saved`, and then holds the whole contract twice, in two wordings.

Nothing fails. The first server is behind a slow line, so it answers 202, and someone edits the original meanwhile.
Eve is taken off the original before that edit, and then reads it in the copy. With `--control` the original stays as it is.
"""

# needs: time

import os
import re
import socket
import sys
import threading
import time
from collections.abc import Callable

from _cluster import ADA, Peer, caller_of, cluster, edit, settle, text
from _peers import call, end, need, new, ok, token, wait_for

IS_SLOW = threading.Event()


def gate(peer: Peer, connection: socket.socket) -> Callable[[], bool]:
    """The lines of m2 carry 64 KiB in a quarter of a second at most, which is 2 Mbit/s."""
    if (caller := caller_of(connection)) is None:
        raise OSError("its caller has gone")
    return lambda: bool(IS_SLOW.is_set() and "m2" in (caller.name, peer.name) and time.sleep(0.25))


Peer.gate = gate
P = cluster(3)
contract = "Pay in 30 days.\n\n" + "\n\n".join(os.urandom(100).hex() for _ in range(20000))
doc = new(P[0], ADA, contract, authors=["ada", "eve"])[0]
settle(P)
IS_SLOW.set()
body = {"copy": doc.split("/")[-1], "title": "Copy", "key": "one"}
need(call(P[2], ADA, "/docs", body)[0] == 202, "the first try is not saved in time")
if "--control" not in sys.argv:
    need(ok(P[0], ADA, doc + "/share", {"remove": ["eve"]})["saved"], "the removal")
    need(edit(P[0], ADA, doc, "30 days", "45 days")[1].get("saved"), "the edit")
wait_for(lambda: call(P[0], ADA, "/docs", body)[0] in (201, 202), 120, "the retry gets no receipt")
IS_SLOW.clear()
settle(P, 90)
copies, eve = ["/docs/" + it["id"] for it in ok(P[0], ADA, "/docs?q=Copy")["docs"]], token("eve")
terms = [re.findall(r"Pay in \d+ days", text(P[0], copy)) for copy in copies]
is_leaked = any("45 days" in (text(P[0], copy, eve) or "") for copy in copies)
is_right = [len(it) for it in terms] == [1] and not is_leaked
end("" if is_right else f"the copies say {terms}" + ", and Eve reads what came after her removal" * is_leaked)

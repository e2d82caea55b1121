"""Someone who follows `active_since`, as docs/across-contracts.md says, never hears of some saved changes.

With the argument `quiet`, writes and polls take turns.
"""

# needs: time

import sys
import threading
import time
from collections.abc import Callable
from urllib.parse import quote

from _cluster import ADA, servers
from _peers import need, new, ok, token, verdict

P, BOB, QUIET = servers(), token("bob"), "quiet" in sys.argv
busy = new(P[0], ADA, "END")[0]
docs = [new(P[i % 3], ADA, "Pay in 30 days.")[0] for i in range(300)]
time.sleep(3)
since = max(it["active_ms"] for it in ok(P[0], ADA, "/docs?active_since=0")["docs"])
seen: set[str] = set()
done = threading.Event()


def poll() -> None:
    global since
    path, cursor = f"/docs?active_since={since}&wait_ms=300", ""
    while True:
        page = ok(P[0], ADA, path + cursor)
        seen.update("/docs/" + it["id"] for it in page["docs"])
        since = max([since] + [it["active_ms"] for it in page["docs"]])
        if not page.get("next"):
            return
        cursor = "&cursor=" + quote(page["next"])


def type_a_word() -> None:
    ok(P[1], BOB, busy + "/edits", {"edits": [{"find": "END", "replace": "x END"}]})


def repeat(step: Callable[[], None]) -> None:
    while not done.is_set():
        step()


steps = [] if QUIET else [poll, type_a_word, type_a_word]
threads = [threading.Thread(target=repeat, args=[step], daemon=True) for step in steps]
for thread in threads:
    thread.start()
for doc in docs:
    need(ok(P[2], ADA, doc + "/edits", {"edits": [{"find": "30", "replace": "45"}]})["saved"], "saved")
    if QUIET:
        type_a_word()
        poll()
time.sleep(1)
done.set()
for thread in threads:
    thread.join()
time.sleep(3)
poll()
poll()
missed = set(docs) - seen
print(len(missed), "of", len(docs), "edited documents were never listed")
verdict(missed)

"""After a 4 s pause, a replica never catches up while agents on the other two keep writing edits of over 16 KiB."""

# needs: release

import signal
import time

from _cluster import ADA, edit, offices_apart, safe, tell
from _peers import call, end, need, new, ok, token, until
from _writers import rewrite_on

P = offices_apart(0.08)
D, base = new(P[0], ADA, "Pay 30 days.")
safe(P[0])
ok(P[2], ADA, D)
counts = [rewrite_on(p, token(f"bot{i}", "agent"), D, base, 20_000) for i, p in enumerate(P[:2] * 2)]
time.sleep(2)
tell(signal.SIGSTOP, P[2])
time.sleep(4)
need(edit(P[0], ADA, D, "30 days", "45 days")[1].get("saved"), "the edit was not saved")
tell(signal.SIGCONT, P[2])
began = time.time()
before = sum(it.get(200, 0) for it in counts)
has_it = until(lambda: "45 days" in call(P[2], ADA, D)[1].get("text", ""), 20)
took = time.time() - began
saved = sum(it.get(200, 0) for it in counts) - before
print(f"caught up: {bool(has_it)}, after {took:.1f} s; {saved} edits were saved meanwhile")
end(took > 10 and f"{took:.0f} s after the heal, m3 still lacked an edit that was saved before it")

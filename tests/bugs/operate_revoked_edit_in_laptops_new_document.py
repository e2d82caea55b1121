"""In a document that was made on an offline laptop, what a token writes after its revocation gets no `unauthorized` mark,
if its run began before the revocation.

In the control, the same edits go into a document that the laptop had pinned.
"""

import signal
import subprocess
import time

from _cluster import ADMIN, Peer, cluster, cut, heal, settle, text
from _peers import R, give_up, new, ok, token, until, verdict, wait_for

TEXT = "Liability is capped.\n\nPay in 30 days.\n"
a, *_ = peers = cluster(3)
rita, bot = token("rita"), token("bot", "agent")
laptop = Peer("ada-laptop", "ada")
laptop.join = peers
laptop.start()
pinned, _ = new(a, rita, TEXT)
pin = [R, "pin", pinned[6:], "--url", laptop["url"], "--token", laptop.token]
wait_for(lambda: subprocess.run(pin, check=False, capture_output=True).returncode == 0, 20, "no pin")
settle(peers)
laptop.stop(signal.SIGTERM)
cut([laptop], peers)
laptop.start()
made, _ = new(laptop, laptop.token, TEXT, wait_ms=0)


def write(find, replace):
    for doc in pinned, made:
        ok(laptop, bot, doc + "/edits?stale=true", {"edits": [{"find": find, "replace": replace}], "wait_ms": 0})


def is_marked(doc):
    wait_for(lambda: all("unlimited" in (text(p, doc) or "") for p in peers), 30, "the edits did not arrive")
    marks = lambda: [(it["why"], it["text"]) for p in peers for it in ok(p, rita, doc + "/places")["check"]]
    found = until(lambda: any(why == "unauthorized" and "unlimited" in words for why, words in marks()), 8)
    print("pinned:" if doc == pinned else "made offline:", repr(text(a, doc)), set(marks()))
    return found


write("30", "45")
time.sleep(1)
ok(a, ADMIN, "/tokens/revoke", {"token": bot})
time.sleep(3)
write("capped", "unlimited")
heal()
if not is_marked(pinned):
    give_up("the control")
verdict(not is_marked(made))

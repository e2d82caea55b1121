"""A keyed edit is saved on two of three servers. One of those is put back to an older copy of its folder, and the other is cut off.
The retry is saved as a second change, and after the heal the words show twice with no mark. The control restarts that server with its own disk.
"""

# needs: time

import shutil
import signal
import time

from _cluster import cluster, cut, heal, settle, text
from _keys import is_once_or_marked
from _peers import call, give_up, new, ok, token, until, verdict

ADA = token("ada")
EDIT = {"edits": [{"find": "days.", "replace": "days. A fee of $500 is due."}], "key": "add-fee"}


def count(is_put_back):
    a, b, c = P = cluster()
    doc, _ = new(a, ADA, "Pay in 30 days.\n")
    settle(P)
    b.process.send_signal(signal.SIGSTOP)
    shutil.copytree(b.dir, b.dir + ".old")
    b.process.send_signal(signal.SIGCONT)
    cut([c], [a, b])
    time.sleep(4)
    first = ok(a, ADA, doc + "/edits", EDIT)
    first["saved"] or give_up("the first try was not saved")
    b.stop()
    if is_put_back:
        shutil.rmtree(b.dir)
        shutil.move(b.dir + ".old", b.dir)
    # The relays hold bytes back, and those of the dead process must not arrive.
    c.stop()
    heal()
    cut([a], [b, c])
    time.sleep(0.5)
    b.start(), c.start()
    retry = until(lambda: call(c, ADA, doc + "/edits?resent=true", EDIT)[1].get("change"), 15, 0.5)
    heal()
    settle(P, 60)
    time.sleep(3)
    marks = [it["why"] for it in ok(a, ADA, doc + "/places")["check"]]
    texts = [text(peer, doc) for peer in P]
    print(f"put back: {is_put_back}, changes: {first['change']} and {retry}, {set(texts)}, marks: {marks}")
    is_right = is_once_or_marked(P, doc, "$500")
    [peer.stop() for peer in P]
    return max(it.count("$500") for it in texts), is_right


count(False) == (1, True) or give_up("the control is wrong")
verdict(not count(True)[1])

"""A saved edit that is damaged in every copy is dropped, and `status` says Safe: after a second if it was the last,
else after a restart.
"""

# needs: time

import glob
import signal
import time

from _cluster import cluster, settle, status, text
from _peers import give_up, new, ok, token, until, verdict


def trial(later_edits):
    peers = cluster(3, relayed=False)
    ada = token("ada")
    doc, _ = new(peers[0], ada, "Pay within 30 days.\n")
    other, _ = new(peers[0], ada, "Other days.\n")

    def say(path, words):
        ok(peers[0], ada, path + "/edits", {"edits": [{"find": "days.", "replace": "days. " + words}]})[
            "saved"
        ] or give_up("not saved")
        settle(peers)

    say(doc, "ZQXJKVWCAP is the cap.")
    for n in range(later_edits):
        say(doc, "Later sentence %d." % n)
    say(other, "A later commit, so that the damage is no torn tail.")
    for p in peers:
        p.stop()
    for p in peers:
        hits = [
            (name, at)
            for name in glob.glob(p.dir + "/log-*")
            if (at := open(name, "rb").read().find(b"ZQXJKVWCAP")) >= 0
        ] or give_up("the edit is not in the log")
        for name, at in hits:
            with open(name, "r+b") as f:
                f.seek(at)
                f.write(b"XXXX")

    def look(when):
        shown = until(lambda: text(peers[0], doc), 5)
        time.sleep(2)
        safe = bool(until(lambda: status(peers[0]).get("safe"), 4))
        print("%d later edits, %s: text %r, safe %s" % (later_edits, when, shown, safe))
        return safe and "ZQXJKVW" not in (shown or "")

    for p in peers:
        p.start()
    bad = look("after the damage")
    for p in peers:
        p.stop(signal.SIGTERM)
        p.start()
    bad |= look("after a restart of each peer")
    return bad or text(peers[0], other) is None


verdict(any([trial(0), trial(3)]))

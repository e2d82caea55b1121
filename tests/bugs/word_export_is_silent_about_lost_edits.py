"""A document has lost a saved edit and says so, but its Word export goes out with no warning. That of text warns."""

import glob
import subprocess

from _cluster import ADA, edit, ready, safe, servers, start, terminate
from _peers import TMP, R, call, end, need, new, until

peers = servers()
doc, _ = new(peers[0], ADA, "Pay in 30 days.\nThe term is one year.\n")
need(edit(peers[0], ADA, doc, "one year", "SEVENTEEN years")[0] == 200, "not saved")
safe(peers[0], 3)
terminate(*peers)
for peer in peers:
    with open(glob.glob(peer["dir"] + "/log-*1")[0], "r+b") as log:
        log.seek(log.read().index(b"SEVENTEEN"))
        log.write(b"#")
start(peers, peers)
ready(*peers)
need(until(lambda: call(peers[0], ADA, doc)[1].get("lost_changes"), 20), "no alarm")


def warns(name):
    line = [R, "export", doc[6:], f"{TMP}/{name}", "--url", peers[0]["url"], "--token", ADA]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    print(name, done.returncode, done.stdout, done.stderr)
    return done.returncode != 0 or "lost" in done.stderr


need(warns("a.txt"), "the control is wrong")
end("" if warns("a.docx") else "the Word file went out with no word of the loss")

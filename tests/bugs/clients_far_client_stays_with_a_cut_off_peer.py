"""A client has round trips of 0.8 s to three peers, of which the last in its list is cut off from the others. It takes the two
that can save for silent, and writes on the third. Its health calls to the two run out after 1.5 s, which a new connection
exceeds, so it never goes back. The write stays on one machine: the command exits with 3, and Python raises `Unsaved`.

`--control` has round trips of 0.05 s, and begins with the cut-off peer."""
# needs: time

import subprocess
import sys

from _cluster import cut
from _peers import R, call, new, token, wait_for
from _slow_line import far_cluster
from _user import Cases, python_client

IS_CONTROL = "--control" in sys.argv
(peers, urls), lee, cases, retract = far_cluster(0.05 if IS_CONTROL else 0.8), token("Lee"), Cases(), python_client()
doc, _ = new(peers[2], lee, "1. Fees. Pay in 30 days.\n\n2. Law. English law.\n")
wait_for(lambda: all(call(peer, lee, doc)[0] == 200 for peer in peers), 20, "the document did not spread")
cut(peers[2:], peers[:2])
wait_for(lambda: not call(peers[2], "", "/health")[1]["ready"], 20, "the peer does not notice the cut")
urls = urls[::-1] if IS_CONTROL else urls
line = [R, "edit", doc[6:], "30", "45", "--url", ",".join(urls), "--token", lee]
ran = subprocess.run(line, capture_output=True, text=True, check=False)
cases.check("the command", (ran.returncode, ran.stderr), ran.returncode == 0)
try:
    outcome = retract.Client(urls, lee).document(doc[6:]).comment("English", "Not French?").saved
except retract.RetractError as error:
    outcome = error
cases.check("Python", outcome, outcome is True)
cases.end()

"""A command is beside a cut-off peer, and has round trips of 0.8 s to two that can save. It measures the line to the first, so
its health calls to the others run out, and its write stays on one machine.

`--control` has round trips of 0.05 s to those two."""

# needs: time
# open: clients-take-a-long-line-for-silence

import sys

from _cluster import cut
from _peers import call, new, run, token, wait_for
from _slow_line import far_cluster
from _user import Cases

(peers, urls), lee, cases = far_cluster(0.05 if "--control" in sys.argv else 0.8), token("Lee"), Cases()
doc, _ = new(peers[2], lee, "Pay in 30 days.\n")
wait_for(lambda: all(call(peer, lee, doc)[0] == 200 for peer in peers), 20, "the document did not spread")
cut(peers[2:], peers[:2])
wait_for(lambda: not call(peers[2], "", "/health")[1]["ready"], 20, "the peer does not notice the cut")
ran = run("edit", doc[6:], "30", "45", "--url", ",".join([peers[2]["url"], *urls[:2]]), "--token", lee)
cases.check("the command", (ran.returncode, ran.stderr), ran.returncode == 0)
cases.end()

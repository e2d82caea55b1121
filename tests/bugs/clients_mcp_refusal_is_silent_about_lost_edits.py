"""A damaged disk has lost a saved edit. An agent that quotes the lost words gets `no_match`, is told that a colleague may have edited
them, and hears nothing of the loss: only a result that succeeds has `lost_changes`.

`--control` looks at the result of a read."""

import glob
import sys

from _cluster import ADA, edit, ready, safe, servers, start, terminate
from _peers import call, end, need, new, until
from _user import Mcp, quote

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
mcp = Mcp([peers[0]["url"]], ADA)
if "--control" in sys.argv:
    reply = mcp.tool("read", doc)
else:
    reply = mcp.tool("edit", doc, run=mcp.run(doc), edits=[quote("term is SEVENTEEN years", "term is two years")])
print(reply)
end("" if "lost_changes" in reply else "the result has no word of the loss")

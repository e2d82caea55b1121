"""A server says that its disk hangs, but each lane that has not written since goes on taking edits, and fails them.

With `--control` it has one core, and passes all edits on.
"""

# needs: cc

import sys
import time

from _cluster import ADA, edit, health, server, settle
from _hung import ENV, FLAG
from _peers import each, end, need, new, ok, wait_for

CORES = "1" if "--control" in sys.argv else "6"
sick, well, _ = peers = [server(i) for i in (1, 2, 3)]
for peer in peers:
    peer.join = peers
    peer.start("--cores", CORES if peer is sick else "1", env=ENV if peer is sick else None)
settle(peers)
first, *docs = [new(well, ADA, "Start.\n")[0] for _ in range(25)]
settle(peers)
for doc in docs:
    ok(sick, ADA, doc)
FLAG.touch()
need(edit(well, ADA, first, "Start", "Begin")[0] == 200, "the first edit failed")
wait_for(lambda: health(sick).get("reason") == "disk_failed", 30, "the hang is not noticed")
# Twice what a lane needs to notice a write that hangs.
time.sleep(8)
failed = [reply for code, reply in each(lambda doc: edit(sick, ADA, doc, "Start", "Begin"), docs, 24) if code != 200]
end(f"{len(failed)} of {len(docs)} edits failed: {failed[0]}" if failed else "")

"""A sweep begins with a server off, and its own server restarts. It must leave a run that begins after the other's return. The third
server is of 0.5.0: it holds the sweep's open record, must show that in no list, and resumes and undoes the sweep.
"""

# needs: time, e710879b

import os
import time

from _operate import OPS, edit, end, kill, mint, need, ready, safe, server, start, stop, text
from _peers import new, ok

P = a, old, c = [server(n) for n in (1, 2, 3)]
start([a, c], P)
start([old], P, binary=os.environ["RETRACT_E710879B"])
ready(*P)
ada, bot = mint("ada"), mint("bot", "agent")
doc, _ = new(a, ada, "Pay in 30 days.")
later, _ = new(a, ada, "Pay in 30 days.")
need(edit(a, bot, doc, "30", "60")[1]["saved"], "the edit is not saved")
safe(a, 3)
kill(c)
sweep = "/sweeps/" + ok(a, ada, "/sweeps", {"author": "bot"})["sweep"]
listed = len(ok(old, OPS, "/docs")["docs"])
stop(a)
start([a, c], P)
safe(old, 3)
time.sleep(5)  # The docs allow it seconds, and no call shows the moment.
need(edit(c, bot, later, "30", "90")[1]["saved"], "the later edit is not saved")
is_complete = ok(old, ada, sweep + "/resume", {"unsure": "take"})["complete"]
swept = [text(old, it) for it in (doc, later)]
ok(old, ada, sweep + "/undo", {})
found = (listed, is_complete, swept, text(old, doc))
end("" if found == (2, True, ["Pay in 30 days.", "Pay in 90 days."], "Pay in 60 days.") else str(found))

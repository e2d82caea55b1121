"""A sweep begins with a server off, and its own server restarts. It must leave a run that begins after the other's return. The third
server is of the last release: it holds the sweep's open record, must show that in no list, and resumes and undoes the sweep.
"""

# needs: time, last

import time

from _cluster import ADMIN, edit, kill, ready, safe, server, start, terminate, text_or_error
from _peers import LAST, end, need, new, ok, token

P = a, old, c = [server(n) for n in (1, 2, 3)]
start([a, c], P)
start([old], P, binary=LAST)
ready(*P)
ada, bot = token("ada"), token("bot", "agent")
doc, _ = new(a, ada, "Pay in 30 days.")
later, _ = new(a, ada, "Pay in 30 days.")
need(edit(a, bot, doc, "30", "60")[1]["saved"], "the edit is not saved")
safe(a, 3)
kill(c)
sweep = "/sweeps/" + ok(a, ada, "/sweeps", {"author": "bot"})["sweep"]
listed = len(ok(old, ADMIN, "/docs")["docs"])
terminate(a)
start([a, c], P)
safe(old, 3)
time.sleep(5)  # The docs allow it seconds, and no call shows the moment.
need(edit(c, bot, later, "30", "90")[1]["saved"], "the later edit is not saved")
is_complete = ok(old, ada, sweep + "/resume", {"unsure": "take"})["complete"]
swept = [text_or_error(old, it) for it in (doc, later)]
ok(old, ada, sweep + "/undo", {})
found = (listed, is_complete, swept, text_or_error(old, doc))
end("" if found == (2, True, ["Pay in 30 days.", "Pay in 90 days."], "Pay in 60 days.") else str(found))

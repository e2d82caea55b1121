"""An office with one server and a laptop is cut off. An agent opens a run on the server, and its edit is saved on the laptop. The
server gets a new disk, and a sweep begins while the laptop is awaited. Once that is back, the resume is `complete`, and the edit
stands. In the control the run is opened on the laptop.
"""

# needs: time

from _cluster import heal
from _peers import give_up, ok, verdict, wait_for
from _roaming import ADA, BOT, cut_off, is_missed, office, write


def story(opens_on_server):
    servers, laptop, doc = office()
    cut_off(servers, laptop)
    run = ok(servers[2] if opens_on_server else laptop, BOT, doc + "/runs", {"label": "x", "wait_ms": 200})["run"]
    write(laptop, doc, run, "30", "60")
    laptop.stop()
    servers[2].wipe()
    heal()
    servers[2].start()
    sweep = lambda **more: ok(servers[0], ADA, "/sweeps", {"author": "bot", **more})
    wait_for(lambda: sweep(dry_run=True)["unreachable"] == [laptop.name], 30, "the laptop is not awaited")
    begun = sweep()
    laptop.start()
    return is_missed(servers, laptop, doc, begun)


story(False) and give_up("the control misses the edit")
verdict(story(True))

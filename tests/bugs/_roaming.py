"""For scripts in which an agent's run begins on a server and goes on at a laptop."""

import subprocess
import time

from _cluster import Peer, cluster, cut, settle, text
from _peers import R, call, give_up, new, ok, token, wait_for

ADA, BOT = token("ada"), token("bot", "agent")


def office():
    """Three servers, a laptop, and a document that it pins."""
    servers = cluster()
    laptop = Peer("laptop-" + servers[0].name, owner="ada")
    laptop.join = servers
    laptop.start()
    doc, _ = new(servers[0], ADA, "Pay in 30 days, by post.\n")
    subprocess.run(
        [R, "pin", doc[6:], "--url", laptop["url"], "--token", laptop.token], check=True, capture_output=True
    )
    ok(laptop, BOT, doc)
    settle(servers)
    time.sleep(3)
    return servers, laptop, doc


def cut_off(servers, laptop):
    cut([laptop, servers[2]], servers[:2])
    wait_for(lambda: not call(servers[2], "", "/health")[1]["ready"], 20, "no cut")
    time.sleep(3)  # Until the links have closed, the relay would deliver their bytes at the heal.


def write(peer, doc, run, find, replace):
    body = {"run": run, "base": ok(peer, BOT, doc)["version"], "edits": [{"find": find, "replace": replace}]}
    reply = ok(peer, BOT, doc + "/edits", body)
    return reply["version"] if reply["saved"] else give_up("the edit is not saved")


def is_missed(servers, laptop, doc, sweep):
    """Whether a resume on the mended cluster is `complete` while the agent's `60` stands."""
    settle(servers)
    reply = ok(servers[0], ADA, f"/sweeps/{sweep['sweep']}/resume", {"unsure": "take"})
    now = text(servers[0], doc)
    print("first unreachable:", sweep["unreachable"], "then complete:", reply["complete"], repr(now))
    [peer.stop() for peer in (*servers, laptop)]
    return reply["complete"] and "60" in now

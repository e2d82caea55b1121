"""Once a silent server is drained, a sweep that missed it is `complete` while work that was saved before the sweep stands.

An agent's edit is saved on a laptop and one server, which dies. A sweep begins and names that server as unreachable. The
laptop brings the edit back, and the operator drains the dead server. The resume neither takes the edit nor lists it as
`unsure`. In the control nobody drains, and the server returns.
"""

import subprocess
import time

from _cluster import ADMIN, Peer, cluster, cut, heal, settle, text
from _peers import R, call, give_up, new, ok, token, verdict, wait_for

bot, rita = token("bot", "agent"), token("rita")


def cli(peer, tok, *args):
    line = [R, *args, "--url", peer["url"], "--token", tok]
    return subprocess.run(line, check=False, capture_output=True, timeout=60).returncode == 0


def is_forgotten(drains):
    peers = cluster(4)
    laptop = Peer(f"laptop-{drains}", "ada")
    laptop.join = peers
    laptop.start()
    doc, _ = new(peers[0], rita, "Liability is capped.")
    homes = {it["machine"] for it in ok(peers[0], rita, doc)["replicas"]}
    c = next(it for it in peers if it.name in homes)
    a, *_ = others = [it for it in peers if it is not c]
    wait_for(lambda: cli(laptop, laptop.token, "pin", doc[6:]), 20, "no pin")
    settle(peers)
    time.sleep(1)
    cut([laptop, c], others)
    edit = ok(laptop, bot, doc + "/edits", {"edits": [{"find": "capped", "replace": "unlimited"}], "wait_ms": 15000})
    if not edit["saved"]:
        give_up("the edit is not saved")
    c.stop()
    sweep = ok(a, rita, "/sweeps", {"author": "bot"})
    resume = f"/sweeps/{sweep['sweep']}/resume"

    def show(when, reply):
        unsure = sum(len(it.get("unsure", [])) for it in reply["docs"])
        print(f"  {when}: complete {reply['complete']}, unsure {unsure}, {reply['unreachable']}, {text(a, doc)!r}")
        return reply

    show("the sweep", sweep)
    heal()
    wait_for(lambda: "unlimited" in text(a, doc), 20, "the laptop's edit did not arrive")
    show("with the laptop back", ok(a, rita, resume, {}))
    if drains:
        wait_for(lambda: cli(a, ADMIN, "drain", c.name), 15, "a plain drain is refused")
        settle(others)
    else:
        c.start()
        settle(peers)
    last = show("a resume that takes all", call(a, rita, resume, {"unsure": "take"})[1])
    stands = "unlimited" in text(a, doc)
    [it.stop() for it in (*peers, laptop)]
    return last["complete"] and stands


print("control:")
if is_forgotten(False):
    give_up("the control")
print("with a drain:")
verdict(is_forgotten(True))

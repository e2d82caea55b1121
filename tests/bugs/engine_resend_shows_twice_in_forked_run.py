"""In a run that has forked, two peers plan one backspace differently, so the keys that are sent again after it show
twice.
"""

import subprocess
import time

from _engine import PEERS, Doc, differs, need, tok
from _peers import KIDS, NET, TMP, R, call, verdict

subprocess.run([R, "init", TMP + "/key"], check=True, stdout=subprocess.DEVNULL)
subprocess.run([R, "found", "--dir", TMP + "/peer0"], check=True, stdout=subprocess.DEVNULL)

PEERS.extend({"url": f"http://{NET}{n + 1}:7400"} for n in range(3))
running = {}


def start(*which):
    for n in which:
        flags = f"--machine m{n} --listen {NET}{n + 1}:7300 --http {NET}{n + 1}:7400 --join " + ",".join(
            f"{NET}{m + 1}:7300" for m in range(3)
        )
        running[n] = subprocess.Popen(
            [R, "peer", "--plain-http", "--dir", f"{TMP}/peer{n}", "--key", TMP + "/key", *flags.split()],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        KIDS.append(running[n])


def stop(*which):
    for n in which:
        running[n].kill()
        running[n].wait()


def until(what, holds):
    need(any(holds() or time.sleep(0.1) for _ in range(200)), what)


def texts(*which):
    return {call(PEERS[n], tok("reviewer"), doc.path, timeout=10)[1].get("text") for n in which}


start(0, 1, 2)
until("the peers did not meet", lambda: all(call(peer, "", "/health")[1].get("peers") == 3 for peer in PEERS))
doc = Doc("Send a correct invoice.")
doc.swap("agent", "correct", "validated")
run, end = doc.open("ann"), len("Send a validated")
base = doc.edit("ann", end - 1, 1, "", run=run)["version"]
until("the first backspace did not spread", lambda: texts(0, 1, 2) == {"Send a validate invoice."})


def keys():
    version = base
    for at, delete, insert in ((end - 2, 1, ""), (end - 3, 1, ""), (end - 4, 1, ""), (end - 4, 0, " tax")):
        version = doc.edit("ann", at, delete, insert, run=run, base=version, wait_ms=100)["version"]
    return version


stop(1, 2)
doc.edit("ann", 0, 0, "1. ", run=run, base=base, wait_ms=100)  # Shares its base with the next key, which forks the run.
first = keys()
stop(0)
start(1, 2)
doc.peer = PEERS[1]
until("the other peers did not come back", lambda: texts(1, 2) == {"Send a validate invoice."})
print("the resent keys have the same names:", keys() == first)
start(0)
until("the peers did not agree", lambda: len(all := texts(0, 1, 2)) == 1 and (all.pop() or "").startswith("1. "))
verdict(differs("after the first peer is back", doc.text(), "1. Send a valid tax invoice."))

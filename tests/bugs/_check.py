"""Peers that a script can stop and start one by one, on free loopback ports."""

import os
import subprocess
import sys
import time

from _peers import KIDS, TMP, R, call, found, free, token


def start(*peers, ready=True):
    for p in peers:
        p["process"] = subprocess.Popen(
            [
                R,
                "peer",
                "--dir",
                p["dir"],
                "--key",
                TMP + "/key",
                "--machine",
                p["name"],
                "--name",
                p["name"],
                "--listen",
                p["listen"],
                "--http",
                p["url"][7:],
                "--join",
                p["join"],
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        KIDS.append(p["process"])
    for p in peers:
        until(lambda: (h := call(p, "", "/health"))[0] == 200 and (h[1]["ready"] or not ready), "a peer to start")


def stop(*peers):
    for p in peers:
        p["process"].kill()
        p["process"].wait()


def until(test, what, seconds=30):
    end = time.time() + seconds
    while time.time() < end:
        if result := test():
            return result
        time.sleep(0.05)
    print("set-up failed: waited in vain for", what)
    sys.exit(2)


def safe(peer):
    admin = token("admin", "admin")
    until(lambda: call(peer, admin, "/cluster")[1].get("safe"), "safe")


def cluster(n=3):
    subprocess.run([R, "init", TMP + "/key"], capture_output=True, check=True)
    peers = [{"name": f"m{i}", "dir": f"{TMP}/m{i}", "listen": free(), "url": "http://" + free()} for i in range(n)]
    for p in peers:
        p["join"] = ",".join(q["listen"] for q in peers)
    found(peers[0]["dir"])
    start(*peers)
    for p in peers:
        until(lambda: call(p, "", "/health")[1].get("peers", 0) >= n, "the cluster to form")
    safe(peers[0])
    return peers


def cpu(peer):
    """Seconds of processor time that the peer has used."""
    with open(f"/proc/{peer['process'].pid}/stat") as f:
        fields = f.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

"""Shared by the replica_* scripts: peers that are started one by one, each its own process on its own loopback address."""

import glob
import os
import resource
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _peers import KIDS, NET, TMP, R, call, found, token


def init(name="key"):
    subprocess.run([R, "init", f"{TMP}/{name}"], check=False, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return f"{TMP}/{name}"


KEY = init()


def server(i, **more):
    return {
        "machine": f"m{i}",
        "dir": f"{TMP}/m{i}",
        "key": KEY,
        "listen": f"{NET}{i}:17300",
        "url": f"http://{NET}{i}:17301",
        **more,
    }


def credential(author, file, key=KEY):
    return subprocess.check_output(
        [R, "laptop", "--key", key, "--author", author, file], text=True, stderr=subprocess.DEVNULL
    ).strip()


def laptop(i, author):
    """Gives the laptop and its owner's token."""
    p = {
        "machine": f"laptop{i}",
        "dir": f"{TMP}/laptop{i}",
        "key": f"{TMP}/laptop{i}.key",
        "url": f"http://{NET}{i}:17301",
    }
    return p, credential(author, p["key"])


def start(ps, join, *more, before=()):
    for p in ps:
        listen = ["--listen", p["listen"]] if "listen" in p else []
        if listen:
            found(p["dir"], p["key"])
        p["proc"] = subprocess.Popen(
            [
                *before,
                R,
                "peer",
                "--dir",
                p["dir"],
                "--key",
                p["key"],
                "--machine",
                p["machine"],
                "--http",
                p["url"][7:],
                *listen,
                *(["--join", ",".join(q["listen"] for q in join)] if join else []),
                *more,
            ],
            stdout=subprocess.DEVNULL,
            stderr=open(f"{TMP}/{os.path.basename(p['dir'])}.log", "a"),
            restore_signals=False,
        )
        KIDS.append(p["proc"])


def limit_files(p, size):
    """Stands in for a full disk: every write past this offset fails."""
    resource.prlimit(p["proc"].pid, resource.RLIMIT_FSIZE, (size, size))


def kill(*ps):
    [p["proc"].kill() for p in ps]
    [p["proc"].wait() for p in ps]


def stop(*ps):
    [p["proc"].terminate() for p in ps]
    [p["proc"].wait() for p in ps]


def tell(sign, *ps):
    [p["proc"].send_signal(sign) for p in ps]


def each(work, items, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def until(test, seconds):
    """The first true result within that time, or None."""
    end = time.time() + seconds
    while True:
        if result := test():
            return result
        if time.time() > end:
            return None
        time.sleep(0.2)


def need(fact, what):
    if not fact:
        print("set-up failed:", what)
        sys.exit(2)
    return fact


def health(p):
    return call(p, "", "/health", timeout=3)[1]


def ready(*ps):
    need(until(lambda: all(health(p).get("ready") for p in ps), 20), "the peers are not ready")


def status(p):
    return call(p, OPS, "/cluster", timeout=15)[1]


def safe(p, servers=None, seconds=20):
    is_safe = lambda s: s.get("safe") and servers in (None, sum(not q["laptop"] for q in s["peers"]))
    need(until(lambda: is_safe(status(p)), seconds), "status does not say safe")


def cli(p, tok, *args, timeout=30):
    return subprocess.run(
        [R, *args, "--url", p["url"], "--token", tok], check=False, capture_output=True, text=True, timeout=timeout
    )


def prepend(p, tok, D, base, text, query="", **more):
    return call(p, tok, D + "/edits" + query, {"base": base, "edits": [{"at": 0, "delete": 0, "insert": text}], **more})


def edit(p, tok, D, find, replace, query="", **more):
    return call(p, tok, D + "/edits" + query, {"edits": [{"find": find, "replace": replace}], **more})


def homes(reply):
    return sorted(it["machine"] for it in reply["replicas"] if not it["machine"].startswith("laptop"))


def flip(p, word):
    """Flips one bit of the log record that holds the word."""
    for file in glob.glob(p["dir"] + "/log-*"):
        data = bytearray(open(file, "rb").read())
        at = data.find(word.encode())
        if at >= 0:
            data[at] ^= 1
            open(file, "r+b").write(data)
            return
    need(False, "the edit is not in the log")


def end(wrong):
    print("FAULT: " + wrong if wrong else "ok")
    sys.exit(1 if wrong else 0)


ADA, OPS = token("ada"), token("ops", "admin")


def far(p, one_way):
    """Puts a relay that delays each byte in front of the server's port. Start it with `--advertise` and the result."""
    import queue

    host, port = p["listen"].split(":")
    door = socket.create_server((host, 17302))

    def spawn(work, *args):
        threading.Thread(target=work, args=args, daemon=True).start()

    def take(source, line):
        try:
            while data := source.recv(1 << 16):
                line.put((time.time() + one_way, data))
        except OSError:
            pass
        line.put((time.time() + one_way, b""))

    def give(line, sink):
        try:
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.time()))
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)
        except OSError:
            pass

    def accept():
        while True:
            near = door.accept()[0]
            try:
                other = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for source, sink in (near, other), (other, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                spawn(take, source, line)
                spawn(give, line, sink)

    spawn(accept)
    return f"{host}:17302"


def offices_apart(round_trip):
    """Three running servers with that round trip between any two."""
    P = [server(i) for i in (1, 2, 3)]
    doors = [{"listen": far(p, round_trip / 2)} for p in P]
    for p, door in zip(P, doors, strict=False):
        start([p], doors, "--advertise", door["listen"])
    ready(*P)
    return P


def rewrite_on(p, tok, D, base, size, **more):
    """Replaces a passage of `size` characters again and again, each time once the last is answered. Gives the count by status."""
    counts = {}

    def work(base=base, had=0):
        for _ in range(2000):
            status, reply = call(
                p,
                tok,
                D + "/edits",
                {"base": base, "edits": [{"at": 0, "delete": had, "insert": os.urandom(size // 2).hex()}], **more},
            )
            counts[status] = counts.get(status, 0) + 1
            if status not in (200, 202):
                return
            base, had = reply["version"], size

    threading.Thread(target=work, daemon=True).start()
    return counts

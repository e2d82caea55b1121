"""Shared by the operate_* scripts: peers that are started as docs/operating.md says, each on its own loopback address."""

import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

from _peers import KIDS, NET, TMP, R, call, found


def run(*args, binary=R, timeout=60, **more):
    return subprocess.run([binary, *args], check=False, capture_output=True, text=True, timeout=timeout, **more)


def init(name):
    run("init", f"{TMP}/{name}")
    return f"{TMP}/{name}"


KEY = init("key")


def mint(author, kind="person", *more, key=KEY):
    return run("token", "--key", key, "--author", author, "--kind", kind, *more).stdout.strip()


ADA, OPS = mint("ada"), mint("ops", "admin")


def server(i, **more):
    return {
        "machine": f"m{i}",
        "dir": f"{TMP}/m{i}",
        "key": KEY,
        "listen": f"{NET}{i}:17300",
        "url": f"http://{NET}{i}:17301",
        **more,
    }


def laptop(i, author, key=KEY, binary=R):
    """Gives the laptop and its owner's token."""
    p = {
        "machine": f"laptop{i}",
        "dir": f"{TMP}/laptop{i}",
        "key": f"{TMP}/laptop{i}-{os.urandom(3).hex()}",
        "url": f"http://{NET}{i}:17301",
    }
    return p, run("laptop", "--key", key, "--author", author, p["key"], binary=binary).stdout.strip()


def start(ps, join, *more, binary=R, env=None):
    for p in ps:
        level = found(p["dir"], p["key"], binary) if "listen" in p else []
        line = [
            binary,
            "peer",
            "--dir",
            p["dir"],
            "--key",
            p["key"],
            "--machine",
            p["machine"],
            "--http",
            p["url"].split("//")[1],
            *level,
            *more,
        ]
        line += (["--listen", p["listen"]] if "listen" in p else []) + (
            ["--join", ",".join(q["listen"] for q in join)] if join else []
        )
        p["proc"] = subprocess.Popen(
            line, stdout=subprocess.DEVNULL, stderr=open(p["dir"] + ".log", "a"), env={**os.environ, **(env or {})}
        )
        KIDS.append(p["proc"])


def tell(sign, *ps):
    [p["proc"].send_signal(sign) for p in ps]


def stop(*ps):
    tell(signal.SIGTERM, *ps)
    [p["proc"].wait() for p in ps]


def kill(*ps):
    tell(signal.SIGKILL, *ps)
    [p["proc"].wait() for p in ps]


def until(test, seconds):
    """The first true result within that time, or None."""
    end = time.time() + seconds
    while True:
        if result := test():
            return result
        if time.time() > end:
            return None
        time.sleep(0.1)


def need(fact, what):
    if not fact:
        print("set-up failed:", what)
        sys.exit(2)
    return fact


def health(p):
    return call(p, "", "/health", timeout=3)[1]


def ready(*ps):
    need(until(lambda: all(health(p).get("ready") for p in ps), 20), "the peers are not ready")


def status(p, tok=OPS):
    return call(p, tok, "/cluster", timeout=15)[1]


def safe(p, servers, tok=OPS):
    is_safe = lambda s: s.get("safe") and sum(not q["laptop"] for q in s["peers"]) == servers
    need(until(lambda: is_safe(status(p, tok)), 30), "status does not say Safe")


def cluster(numbers=(1, 2, 3), key=KEY, tok=OPS, **more):
    P = [server(i, key=key) for i in numbers]
    start(P, P[:3], **more)
    ready(*P)
    safe(P[0], len(P), tok)
    return P


def cli(p, tok, *args, **more):
    return run(*args, env={**os.environ, "RETRACT_URL": p["url"], "RETRACT_TOKEN": tok}, **more)


def edit(p, tok, D, find, replace, query="", **more):
    return call(p, tok, D + "/edits" + query, {"edits": [{"find": find, "replace": replace}], **more})


def text(p, D, tok=OPS, query=""):
    status, reply = call(p, tok, D + query)
    return reply.get("text", (status, reply.get("error")))


def end(wrong):
    print("FAULT: " + wrong if wrong else "ok")
    sys.exit(1 if wrong else 0)


def listener(host, port):
    """A web server that is no peer. It answers 503, and gives the list of the tokens that it is sent."""
    seen = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if bearer := self.headers.get("Authorization"):
                seen.append(bearer.split()[-1])
            self.send_response(503)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_POST = do_GET

        def log_message(self, *_):
            pass

    door = http.server.ThreadingHTTPServer((host, port), Handler)
    threading.Thread(target=door.serve_forever, daemon=True).start()
    return seen


class Agent:
    """`retract mcp`, as a client that stays running."""

    def __init__(self, p, tok):
        self.proc = subprocess.Popen(
            [R, "mcp"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "RETRACT_URL": p["url"], "RETRACT_TOKEN": tok},
        )
        KIDS.append(self.proc)
        self.ask(
            "initialize",
            {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "t", "version": "1"}},
        )

    def send(self, method, params):
        print(
            json.dumps({"jsonrpc": "2.0", "id": os.urandom(4).hex(), "method": method, "params": params}),
            file=self.proc.stdin,
            flush=True,
        )

    def ask(self, method, params):
        self.send(method, params)
        return json.loads(self.proc.stdout.readline())


def preload(source):
    """Compiles a small library, and gives the environment in which a process uses it. Needs `cc`."""
    name = f"{TMP}/{os.urandom(3).hex()}"
    open(name + ".c", "w").write("#define _GNU_SOURCE\n#include <sys/syscall.h>\n#include <unistd.h>\n" + source)
    need(
        shutil.which("cc")
        and subprocess.run(["cc", "-w", "-shared", "-fPIC", name + ".c", "-o", name + ".so"], check=False).returncode
        == 0,
        "cc is needed",
    )
    return {"LD_PRELOAD": name + ".so"}


def fast_clock(seconds: int = 3600) -> dict[str, str]:
    """The environment of a process whose clock is fast."""
    return preload(
        f"#define LEAD {seconds}\n"
        """#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    int result = syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_REALTIME) t->tv_sec += LEAD;
    return result;
}"""
    )

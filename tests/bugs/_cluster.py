"""Peers that a script starts, stops, wipes and cuts apart one by one. Each is a process, started as docs/operating.md says."""

import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from _network import HOST, dialling_end, far, relay
from _peers import KEY, KIDS, LAST, NET, TMP, R, call, run, token, wait_for

ALL, CUT, FOUNDED, HELD = [], set(), set(), set()
MIXES_RELEASES = re.search(r"(?m)^# needs: .*\blast\b", Path(sys.argv[0]).read_text(encoding="utf-8"))


def init(name):
    run("init", f"{TMP}/{name}")
    return f"{TMP}/{name}"


init("key")
ADA, ADMIN = token("ada"), token("ops", "admin")


def credential(author, file, key=KEY, binary=R):
    """Writes a laptop's credential, and gives its owner's token."""
    return run("laptop", "--key", key, "--author", author, file, binary=binary).stdout.strip()


def level_of(binary):
    return int(re.search(r"format level (\d+)", run("--version", binary=binary).stdout)[1])


def found(folder, key=KEY, binary=R):
    """Founds a cluster in the first server's folder that is started with this key. An old folder refuses that.

    Gives the flags for that server. A cluster that this release founds takes an earlier one only at its level.
    """
    if key not in FOUNDED:
        FOUNDED.add(key)
        run("found", "--dir", folder, binary=binary)
        HELD.update([folder] if MIXES_RELEASES and binary == R else [])
    return ["--max-level", str(level_of(LAST))] if folder in HELD else []


class Process(subprocess.Popen):
    def send_signal(self, sig: int) -> None:
        """Its threads run on for a moment after SIGSTOP, so this waits for them."""
        super().send_signal(sig)
        if sig == signal.SIGSTOP and self.returncode is None:
            os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


class Peer(dict):
    """A server, or with `owner` a laptop. Its attributes are also its items, as in what `up` and the API tell of a peer.

    The others reach a `relayed` server through a relay, which holds bytes back while it is cut off.
    """

    __hash__, __eq__ = object.__hash__, object.__eq__

    def __init__(self, machine, owner=None, relayed=True, binary=R, **fields):
        self.__dict__, n = self, len(ALL)
        ALL.append(self)
        self.name = self.machine = machine
        self.owner, self.binary, self.process, self.join, self.key, self.advertise = owner, binary, None, [], KEY, None
        self.dir, self.url = f"{TMP}/{machine}", f"http://{HOST}:{7400 + n}"
        self.listen = None if owner else f"{HOST}:{7600 + n}"
        self.update(fields)
        if owner:
            clusters_key, self.key = self.key, f"{self.dir}-{os.urandom(3).hex()}.credential"
            self.token = credential(owner, self.key, clusters_key, binary)
        elif relayed:
            self.advertise = f"{HOST}:{7800 + n}"
            relay(7800 + n, 7600 + n, self.gate)

    @property
    def port(self):
        """Of its HTTP API."""
        return int(self.url.rsplit(":", 1)[1])

    def gate(self, conn):
        who = caller_of(conn)
        if who is None:
            raise OSError("its caller has gone")
        return lambda: (who, self) in CUT

    def launch(self, *more, env=None, stderr=None, machine=None, binary=None, before=()):
        """`before` is a command that runs the program. A write past a limit on files fails, and does not kill it."""
        binary = binary or self.binary
        flags = {
            "dir": self.dir,
            "key": self.key,
            "machine": machine or self.machine,
            "name": self.name,
            "http": self.url.split("//")[1],
            "listen": self.listen,
            "advertise": self.advertise,
            "join": ",".join(peer.get("advertise") or peer["listen"] for peer in self.join),
        }
        line = [word for flag, value in flags.items() if value for word in ("--" + flag, value)]
        self.process = Process(
            [*before, binary, "peer", *line, *(found(self.dir, self.key, binary) if self.listen else []), *more],
            stdout=subprocess.DEVNULL,
            stderr=stderr or open(self.dir + ".log", "a"),
            env={**os.environ, **(env or {})},
            restore_signals=False,
        )
        self.pid = self.process.pid
        KIDS.append(self.process)

    def start(self, *flags, **more):
        """Launches it, and waits until it answers."""
        self.launch(*flags, **more)
        wait_for(lambda: call(self, "", "/health", timeout=2)[0] == 200, 20, self.machine + " did not start")
        return self

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def wipe(self):
        self.stop()
        shutil.rmtree(self.dir)


def server(i, machine=None, **more):
    """One with a loopback address of its own, and no relay."""
    fields = {"name": None, "dir": f"{TMP}/m{i}", "listen": f"{NET}{i}:17300", "url": f"http://{NET}{i}:17301"}
    return Peer(machine or f"m{i}", relayed=False, **{**fields, **more})


def laptop(i, author, key=KEY, binary=R):
    """Gives the laptop and its owner's token."""
    peer = Peer(f"laptop{i}", author, binary=binary, key=key, name=None, url=f"http://{NET}{i}:17301")
    peer.binary = R
    return peer, peer.token


def start(peers, join, *flags, **more):
    """Launches them, and does not wait."""
    for peer in peers:
        peer.join = join or []
        peer.launch(*flags, **more)


def tell(sign, *peers):
    for peer in peers:
        peer.process.send_signal(sign)


def terminate(*peers, how=signal.SIGTERM):
    tell(how, *peers)
    for peer in peers:
        peer.process.wait()


def kill(*peers):
    terminate(*peers, how=signal.SIGKILL)


def caller_of(conn):
    """The peer that dialled this connection."""
    name = dialling_end(conn)
    for peer in ALL:
        folder = "/proc/%d/fd/" % (peer.process.pid if peer.process else 0)
        for fd in os.listdir(folder) if os.path.isdir(folder) else ():
            try:
                if os.readlink(folder + fd) == name:
                    return peer
            except OSError:
                pass


def cut(some, others):
    CUT.update(pair for a in some for b in others for pair in ((a, b), (b, a)))


def heal():
    CUT.clear()


def health(p):
    return call(p, "", "/health", timeout=3)[1]


def ready(*peers):
    wait_for(lambda: all(health(peer).get("ready") for peer in peers), 20, "the peers are not ready")


def status(peer, tok=ADMIN):
    return call(peer, tok, "/cluster", timeout=30)[1]


def count_if_safe(peer, tok=ADMIN):
    """The servers that its status lists, or 0 unless it says Safe."""
    said = status(peer, tok)
    return sum(not it["laptop"] for it in said["peers"]) if said.get("safe") else 0


def safe(peer, count=None, tok=ADMIN, seconds=30):
    """Waits until this one says Safe, and lists that many servers."""
    wait_for(lambda: (n := count_if_safe(peer, tok)) and count in (None, n), seconds, "status does not say Safe")


def settle(peers, seconds=30):
    wait_for(lambda: all(count_if_safe(peer) >= len(peers) for peer in peers), seconds, "the cluster never said Safe")


def cluster(n=3, *more, relayed=True, env=None):
    """`n` servers, each told to join the first three. They can be cut apart."""
    FOUNDED.clear()
    peers = [Peer("m%d" % len(ALL), relayed=relayed) for _ in range(n)]
    for p in peers:
        p.join = peers[:3]
    for p in peers:
        p.start(*more, env=env if p is peers[0] else None)
    settle(peers)
    return peers


def servers(numbers=(1, 2, 3), key=KEY, tok=ADMIN, **more):
    """The same of `server`s."""
    peers = [server(i, key=key) for i in numbers]
    start(peers, peers[:3], **more)
    ready(*peers)
    safe(peers[0], len(peers), tok)
    return peers


def offices_apart(round_trip):
    """Three running servers with that round trip between any two."""
    P = [server(i) for i in (1, 2, 3)]
    doors = [{"listen": far(p, round_trip / 2)} for p in P]
    for p, door in zip(P, doors, strict=False):
        start([p], doors, "--advertise", door["listen"])
    ready(*P)
    return P


def cli(p, tok, *args, **more):
    return run(*args, env={**os.environ, "RETRACT_URL": p["url"], "RETRACT_TOKEN": tok}, **more)


def edit(p, tok, D, find, replace, query="", **more):
    return call(p, tok, D + "/edits" + query, {"edits": [{"find": find, "replace": replace}], **more})


def text(peer, doc, tok=ADMIN):
    return call(peer, tok, doc)[1].get("text")


def text_or_error(p, D, tok=ADMIN, query=""):
    status, reply = call(p, tok, D + query)
    return reply.get("text", (status, reply.get("error")))

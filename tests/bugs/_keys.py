"""Tools for the scripts about keyed writes: two sides of a cut, a thin line, and the mark on doubled words."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import _cluster
from _cluster import ADMIN, Peer, cluster, cut, settle, text
from _peers import call, ok, wait_for


def is_once_or_marked(peers, doc, words):
    """Whether the words show once and unmarked, or else every peer marks each place where they show, and all alike."""
    seen = [
        (text(peer, doc), [it for it in ok(peer, ADMIN, doc + "/places")["check"] if it.get("repeated")])
        for peer in peers
    ]
    shown, marks = seen[0]
    times, marked = shown.count(words), sum(shown[it["at"] :][: it["len"]].count(words) for it in marks)
    return all(it == seen[0] for it in seen) and times > 0 and marked == (0 if times == 1 else times)


def two_sides(newcomers):
    """Five servers, cut three from two. Then some machines join the two."""
    P = cluster(5)
    added = [Peer(f"{P[0].name}-new{n}") for n in range(newcomers)]
    # Not every three machines are the homes of some document.
    homes = [it["peer"] for it in ok(P[0], ADMIN, "/docs", {"title": "t", "text": "t"})["replicas"]]
    P.sort(key=lambda peer: peer.name not in homes)
    settle(P)
    near, far = P[:3], P[3:] + added
    cut(near, far)
    for peer in added:
        peer.join = P[3:]
        peer.start()
    wait_for(
        lambda: all(call(peer, "", "/health")[1].get("ready") for peer in added), 90, "the new machines did not join"
    )
    time.sleep(6)
    return near, far


def for_each_matter(job, count=60):
    """Calls `job` with the body of each keyed create. Some have all their homes among the three."""
    text = "Pay in 30 days.\n"
    creates = [{"title": f"Matter {n}", "text": text, "key": f"matter-{n}", "wait_ms": 500} for n in range(count)]
    return list(ThreadPoolExecutor(20).map(job, creates))


class ThinLine:
    """A line between `near` and all other peers, which their connections share. Make it before the peers."""

    def __init__(self):
        self.near, self.rate, self.carried, self.free_at, self.lock = [], None, 0, {}, threading.Lock()
        _cluster.relay = self.relay

    def relay(self, port, target, _):
        door, owner = socket.create_server((_cluster.HOST, port)), _cluster.ALL[-1]

        def carry(conn):
            with contextlib.suppress(OSError), conn:
                caller = _cluster.caller_of(conn)
                with socket.create_connection((_cluster.HOST, target)) as far:
                    [end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for end in (conn, far)]
                    threading.Thread(target=self.pump, args=(far, conn, owner, caller), daemon=True).start()
                    self.pump(conn, far, caller, owner)

        def accept():
            while True:
                threading.Thread(target=carry, args=(door.accept()[0],), daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()

    def pump(self, source, sink, sender, receiver):
        """Connections take turns by the packet, so a large message delays no small one."""
        with contextlib.suppress(OSError):
            while packet := source.recv(1500):
                way = sender in self.near
                if self.rate and way != (receiver in self.near):
                    with self.lock:
                        due = self.free_at[way] = max(time.time(), self.free_at.get(way, 0)) + len(packet) / self.rate
                        self.carried += len(packet)
                    time.sleep(max(0, due - time.time()))
                sink.sendall(packet)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

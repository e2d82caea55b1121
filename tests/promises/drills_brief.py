"""The brief's own case, at its size: 2,000 edits of clause 14 amid 80,000 others, in a history of 3 million operations."""

import threading
import time

from cluster import http
from drill import Drill
from wire import Json, Socket, now, request

from clients import Client, together

FILLER = "Annex " + "lorem ipsum dolor " * 3000 + "end.\n"


class Stream:
    """A live socket whose offsets refer to the text as its own last edit left it."""

    def __init__(self, d: Drill, who: Client, peer: str, doc: str, base: str) -> None:
        self.run, self.n = d.do(peer, doc + "/runs", {"label": "work"}, who)["run"], 0
        self.socket, self.first = Socket(http(peer), doc + "/live"), {"run": self.run, "base": base}
        self.socket.send([{"hello": {"token": who.token, "write_only": True}}])

    def send(self, splices: list[Json]) -> None:
        """One edit for each. Returns once all are saved."""
        edits = [{"n": self.n + n, "splices": [it]} for n, it in enumerate(splices, 1)]
        edits[0] |= self.first if not self.n else {}
        self.n, end = self.n + len(edits), now() + 120
        self.socket.send([{"edit": it} for it in edits])
        while {"saved": {"n": self.n}} not in (heard := self.socket.receive(1)):
            if now() > end or any("error" in it for it in heard):
                raise RuntimeError(f"a stream was not saved: {heard[-3:]}")


def age(d: Drill, doc: str, start: int) -> str:
    """Types 1.5 million letters in the annex, a hundred at a place, and erases them. Too large for the record."""
    version = d.do("m1", doc + "?brief=true")["version"]
    for turn in range(300):
        spots = sorted(d.f.dice.sample(range(start + 6, start + len(FILLER) - 6), 50))
        typed, erased = (
            [{"at": at, "insert": "and more, " * 10} for at in spots],
            [{"at": at + 100 * n, "delete": 100} for n, at in enumerate(spots)],
        )
        for edits in (typed, erased):
            body, status = {"base": version, "edits": edits[::-1], "wait_ms": 60_000}, 429
            while status == 429:
                status, reply = request(http("m1"), d.w.token(f"clerk{turn % 6}"), "POST", doc + "/edits", body, 120)
                time.sleep(0.2 * (status == 429))
            version = reply["version"]
    return str(version)


def clause_14(d: Drill) -> None:
    old, new = ([d.w.word() for _ in range(2000)] for _ in range(2))

    def text(words: list[str], typed: str = "") -> str:
        lines = [f"{n}. Part. {typed * (n <= 6)}end." for n in range(1, 14)] + [f"14. Part. {' '.join(words)} end."]
        return "\n\n".join(lines) + "\n\n" + FILLER

    def everywhere(promises: str, what: str, want: str) -> None:
        d.safe()
        for peer in d.c.members:
            d.claim(promises, f"{what}, on {peer}", d.text(peer, doc), want)

    first, typed = text(old), ("typed on. " * 1340)
    doc = d.new(text=first)
    base = age(d, doc, first.index(FILLER))
    everywhere("C4", "the aged text", first)
    agent = Stream(d, d.agent, "m1", doc, base)
    lawyers = [Stream(d, Client(d.w, f"lawyer{n}"), d.c.members[n % 3], doc, base) for n in range(6)]

    def work(n: int, turn: int) -> None:
        if n == 6:
            words = range(turn * 10, turn * 10 + 10)
            return agent.send([{"at": first.index(old[i]), "delete": 8, "insert": new[i]} for i in words])
        at = first.index(f"{n + 1}. Part. ") + 9
        lawyers[n].send([{"at": at + i, "insert": typed[i]} for i in range(turn * 67, turn * 67 + 67)])

    for turn in range(200):
        together(*[lambda n=n, turn=turn: work(n, turn) for n in range(7)])
    d.safe()
    d.edit("m2", doc, new[1000], "theirs")
    # The run's words are one long replacement, so by rules 4 and 5 of reverts.md the original returns beside this one.
    old[1000], new[1000] = old[1000] + " theirs", "theirs"
    everywhere("C4 S2", "the text before the revert", text(new, typed))

    done, waits = threading.Event(), list[list[float]]()

    def keep_typing() -> None:
        while not waits or not done.wait(0.02):
            for splice in (
                {"at": first.index("3. Part. ") + 9, "insert": "z"},
                {"at": first.index("3. Part. ") + 9, "delete": 1},
            ):
                t0 = now()
                lawyers[2].send([splice])
                waits.append([t0, now()])

    def twice(path: str, body: Json) -> list[Json]:
        def ask(peer: str) -> Json:
            t0, reply = now(), d.do(peer, doc + path, body, Client(d.w, "reviewer" + peer))
            d.w.record(e="long_revert", t0=t0, t1=now())
            return reply

        return together(lambda: ask("m1"), lambda: ask("m2"))

    def review() -> list[Json]:
        try:
            return twice("/reverts", {"run": agent.run})
        finally:
            done.set()

    replies = together(keep_typing, review)[1]
    d.w.record(e="long_typing", waits=waits)
    everywhere("R1 R2 R3 U1 R11", "the text after two reverts at once", text(old, typed))
    reports = [d.do(peer, f"{doc}/reverts/{it['revert']}")["kept"] for peer in d.c.members for it in replies]
    d.claim("R4", "the kept places", reports, reports[:1] * 6)
    d.claim("R4", "their kinds", [it["kind"] for it in reports[0]], ["already_removed", "stranded"])
    d.do("m3", f"{doc}/reverts/{replies[0]['revert']}/undo", {})
    everywhere("U1 U2", "the text after one undo", text(new, typed))


DRILLS = {clause_14: 3}

"""Random rounds in which a peer lacks saved work: reverts by clause, and clients that come to it with waiting edits."""

# Its closures are all called within the turn of the loop that makes them.
# ruff: noqa: B023

import contextlib
import os
import time
from collections.abc import Callable, Sequence
from typing import Any

import disk
from cluster import http
from drill import TEXT, Drill, url
from drills_clients import failure, python_client, spliced
from wire import Json, Socket, code, now

from clients import WORD, Client, ok, together

ROUNDS = int(os.environ.get("PROMISES_ROUNDS", "6"))


def each(stories: Sequence[Any], job: Callable[[Any], object]) -> None:
    together(*[lambda it=it: job(it) for it in stories])


def put_back(d: Drill, machine: str, how: str) -> None:
    """For a machine that is down."""
    if how == "old":
        disk.flush(d.c.dir(machine))
        d.c.copy(machine, ".old", "")
    elif how == "empty":
        d.c.wipe(machine)
    else:
        d.c.lose_power(machine, d.f.dice)


class Clause:
    """A run adds words to clauses 1 and 3. Clause 1 is taken back, or all that is not accepted."""

    def __init__(self, d: Drill, ada: Client, writer: str, asked: str) -> None:
        self.d, self.ada, self.writer, self.asked = d, ada, writer, asked
        self.who = d.f.dice.choice([ada, Client(d.w, "agent" + d.w.word(), "agent")])
        self.how = d.f.dice.choice(["clause", "clause", "previewed"] + ["sparing"] * (self.who is not ada))
        self.closes, self.doc = d.f.dice.random() < 0.5, d.new()
        d.do("lap", self.doc.replace("docs", "pins"), who=ada, method="PUT")
        self.last = d.do(writer, self.doc + "/runs", {"label": "work"}, self.who)
        self.run, self.saved, self.accepted = self.last["run"], list[tuple[int, str]](), list[str]()
        self.write({1: "Fees", 3: "Notices"})

    def write(self, places: dict[int, str]) -> None:
        for clause, find in places.items():
            edits = [{"find": find, "replace": f"{find} {(word := self.d.w.word())}"}]
            body = {"run": self.run, "base": self.last["version"], "edits": edits, "wait_ms": 1500}
            self.last = self.d.do(self.writer, self.doc + "/edits", body, self.who)
            self.saved += [(clause, word)] * self.last["saved"]

    def go_on(self) -> None:
        path = f"{self.doc}/runs/{self.run}"
        if self.how == "sparing":
            accept = {"previewed": self.last["version"], "wait_ms": 1500}
            if self.d.do(self.writer, path + "/accept", accept, self.ada)["saved"]:
                self.accepted = [word for _, word in self.saved]
            else:
                self.saved = []
        self.write({1: "days", 3: "post"})
        if self.closes:
            self.d.do(self.writer, path + "/close", {"wait_ms": 300}, self.who)

    def revert(self) -> None:
        body: Json = {"run": self.run, "clause": "1", "wait_ms": 2500}
        if self.how == "sparing":
            body = {"author": self.who.author, "spare_accepted": True, "wait_ms": 2500}

        def ask(more: Json) -> tuple[int, Json]:
            return self.ada.call(self.asked, self.doc + "/reverts", body | more, timeout=15)

        self.status, self.reply = ask({"dry_run": self.how == "previewed"})
        if self.how == "previewed" and ok(self.status):
            self.status, self.reply = ask({"previewed": self.reply["version"]})

    def judge(self, told: str) -> None:
        d, taken = self.d, ok(self.status)
        d.note(f"reverts that need all saved work, beside a stale peer: {code(self.reply) or self.status}")
        aimed = [w for n, w in self.saved if (w not in self.accepted if self.how == "sparing" else n == 1)]
        stay = [w for _, w in self.saved if w not in aimed or 400 <= self.status < 500]
        # One that is not saved may go with its disk, and a revert of an author may name what it left out.
        go = aimed if taken and not self.reply.get("unreachable") else []
        what = f"{told}; {self.who.author} wrote on {self.writer}, and {self.how} on {self.asked} got {self.status}"
        for peer in d.c.members:
            shown = WORD.findall(d.do(peer, self.doc)["text"])
            promises = "R5 E4" if self.how == "sparing" else "R5 R6 R20"
            d.claim(promises, f"saved words that stayed [{what}]", [w for w in go if w in shown], [])
            d.claim(promises + " R3", f"saved words that went [{what}]", [w for w in stay if w not in shown], [])


def clauses_beside_stale_peers(d: Drill) -> None:
    """Two machines save alone. One then dies, or comes back with an old or empty disk, while the other is silent."""
    dice, ada = d.f.dice, d.laptop(d.new())
    for _ in range(ROUNDS):
        hit, second, third = dice.sample(d.c.members, 3)
        other, how = dice.choice(["lap", "lap", second]), dice.choice(["old", "old", "old", "empty", "power", "dead"])
        silence, restarts = dice.choice(["kill", "pause", "isolate"]), dice.random() < 0.3
        askable = [
            m for m in [*d.c.members, "lap"] if (m != other or silence == "isolate") and (m, how) != (hit, "dead")
        ]
        stories = [Clause(d, ada, dice.choice([hit, other]), dice.choice(askable)) for _ in range(16)]
        stories = [it for it in stories if {hit, other} <= {r["machine"] for r in d.do(it.writer, it.doc)["replicas"]}]
        d.safe()
        time.sleep(2)  # For the others to store the laptop's links
        d.f.keep_copy(hit)
        with contextlib.ExitStack() as faults:
            with d.f.cut("split", [hit, other]):
                time.sleep(dice.choice([0, 3]))
                each(stories, Clause.go_on)
                faults.enter_context(d.f.plain(other, silence))
                with contextlib.ExitStack() as briefly:
                    (faults if how == "dead" else briefly).enter_context(d.f.down([hit], how))
                    put_back(d, hit, how)
            if restarts:
                d.f.power_cut([third])
            time.sleep(dice.choice([0, 2, 5]))
            each(stories, Clause.revert)
        d.safe()
        each(stories, lambda it: it.judge(f"{hit} {how}, {other} {silence}" + f", {third} restarted" * restarts))
        for it in stories:
            ada.call("lap", it.doc.replace("docs", "pins"), method="DELETE")


def clauses_among_five(d: Drill) -> None:
    clauses_beside_stale_peers(d)


class Typist:
    """Appends words at one place, on a live socket, and changes peers as live.md says."""

    def __init__(self, d: Drill) -> None:
        self.d, self.doc, self.stale = d, d.new(), d.f.dice.random() < 0.6
        self.counts = [d.f.dice.choice([0, 1, 4]) for _ in range(3)]
        run = d.do("m1", self.doc + "/runs", {"label": "work"})
        self.run, self.base, self.version, self.mirror = run["run"], run["version"], run["version"], TEXT
        self.words, self.waiting, self.views = list[str](), list[Json](), list[tuple[str, str]]()
        self.ids: dict[int, set[str]] = {}
        self.colleague = ""

    def type(self, stage: int) -> None:
        for _ in range(self.counts[stage]):
            splice = {"at": TEXT.index("Fees") + 4 + 9 * len(self.words), "insert": " " + (word := self.d.w.word())}
            self.words.append(word)
            self.waiting.append({"n": len(self.words), "splices": [splice]})

    def send(self, peer: str, patience: float) -> bool:
        """Says whether all is saved."""
        end, edits = now() + patience, [dict(it) for it in self.waiting]
        for first in edits[:1]:
            first |= {"run": self.run, "base": self.base}
        with contextlib.suppress(OSError), contextlib.closing((socket := Socket(http(peer), self.doc + "/live")).s):
            socket.send([{"hello": {"token": self.d.lee.token, "since": self.version, "stale": self.stale}}])
            while self.waiting and now() < end:
                for message in socket.receive(0.05):
                    self.d.w.record(e="frame", doc=self.doc, peer=peer, message=self.d.w.record.without_text(message))
                    ((kind, m),) = message.items()
                    if kind in ("welcome", "change"):
                        self.mirror, self.version = spliced(m.get("text") or self.mirror, m["patches"]), m["version"]
                        self.views.append((self.version, self.mirror))
                    if kind == "welcome":
                        socket.send([{"edit": it} for it in edits])
                    elif kind == "change" and "n" in m:
                        self.ids.setdefault(m["n"], set()).add(m["id"])
                    elif kind == "saved":
                        (self.base, *_), self.waiting = self.ids[m["n"]], [it for it in edits if it["n"] > m["n"]]
                    elif kind in ("error", "elsewhere"):
                        self.d.note(f"waiting live edits that met {m.get('code', kind)}")
                        return False
        return not self.waiting

    def meet_stale_peer(self) -> None:
        body = {"edits": [{"find": "Terms", "replace": "New Terms"}], "wait_ms": 0}
        self.colleague = "New " * ok(self.d.agent.call("m3", self.doc + "/edits?stale=true", body, timeout=10)[0])
        self.type(2)
        before = len(self.waiting)
        self.send("m3", 7)
        self.d.claim("S1 C7", "edits that a lone stale peer called saved", before - len(self.waiting), 0)

    def judge(self, told: str) -> None:
        d, what = self.d, f"[{told}; typed {self.counts}, stale={self.stale}]"
        want = self.colleague + TEXT.replace("Fees", " ".join(["Fees", *self.words]))
        for peer in d.c.members:
            d.claim("T3 T10 C4 S2", f"the text on {peer} {what}", d.text(peer, self.doc), want)
        d.claim("T3", f"edits with two IDs {what}", [n for n, ids in self.ids.items() if len(ids) > 1], [])
        for version, text in self.views:
            # A version that was not saved can go with its disk
            if read := d.lee.call("m2", f"{self.doc}?at={version}&wait_ms=0")[1].get("text"):
                d.claim("C1 C7", f"a mirror {what}", text, read)


class Program:
    """The Python client, whose next call waits while only a stale peer is up."""

    def __init__(self, d: Drill) -> None:
        self.d, self.doc = (
            d,
            python_client(d, url("m1", "m2", "m3"), patience=d.f.dice.choice([3, 40])).create("T", TEXT),
        )
        self.run, self.words = self.doc.run("work"), [d.w.word() for _ in range(2)]

    def write(self) -> None:
        self.run.replace("Fees", "Fees " + self.words[0])

    def wait(self) -> None:
        self.error = failure(lambda: self.run.replace(self.words[0], " ".join(self.words)))
        self.d.note(f"waiting calls of the Python client that ended with {type(self.error).__name__}")
        with contextlib.suppress(type(self.error) if self.error else ValueError):
            self.d.claim("N2", "its own write, beside a stale peer", self.words[0] in self.doc.read().text, True)

    def judge(self, told: str) -> None:
        got = self.d.text("m3", "/docs/" + self.doc.id)
        stands = (
            not self.error or type(self.error).__name__ == "Unsaved" or self.error.uncertain and self.words[1] in got
        )
        want = TEXT.replace("Fees", " ".join(["Fees", *self.words[: 1 + stands]]))
        self.d.claim("T4 T10 N1", f"the text after {self.error!r} [{told}]", got, want)


def waiting_edits(d: Drill) -> None:
    """m3 misses some saved edits, and m1 takes more alone. Then m3 is the first to come back."""
    dice = d.f.dice
    for _ in range(ROUNDS):
        missed = dice.choice(["kill", "pause", "isolate", "old"])
        first, second = (
            dice.choice(["power", "empty"][: 1 + (missed != "old")]),
            dice.choice(["kill", "pause", "isolate"]),
        )
        typists, programs = [Typist(d) for _ in range(12)], [Program(d) for _ in range(4)]
        d.safe()
        d.f.keep_copy("m3")

        def write(stage: int, patience: float) -> None:
            each(typists, lambda it: (it.type(stage), it.send("m1", patience)))

        with contextlib.ExitStack() as m3, contextlib.ExitStack() as m1, contextlib.ExitStack() as m2:
            if missed != "old":
                m3.enter_context(d.f.plain("m3", missed))
            write(0, 10)
            each(programs, Program.write)
            with d.f.cut("isolate", ["m1"]):
                write(1, 1)
                m1.enter_context(d.f.down(["m1"], first))
            put_back(d, "m1", first)
            m2.enter_context(d.f.plain("m2", second))
            if missed == "old":
                with d.f.down(["m3"], "old"):
                    put_back(d, "m3", "old")
            m3.close()
            d.soon(lambda: bool(d.health("m3")))

            def come_back() -> None:
                each(typists, Typist.meet_stale_peer)
                for it in dice.sample([m1, m2], 2):
                    it.close()
                    each(typists, lambda it: it.send(d.lee.peer(0), 2))

            together(come_back, lambda: each(programs, Program.wait))
        each(typists, lambda it: d.comes("T10", "all is saved in the end", lambda: it.send(d.lee.peer(0), 5), True, 40))
        d.safe()
        each([*typists, *programs], lambda it: it.judge(f"m3 {missed}, m1 {first}, m2 {second}"))


# Each with the size of its cluster
DRILLS = {clauses_beside_stale_peers: 3, clauses_among_five: 5, waiting_edits: 3}

"""Random stories of reverts, undos, take-backs, restores and acceptances. Each is told in two documents.

In the second, some keyed steps are also tried on a peer that is cut off. A key has one effect, so both must read alike.
"""

import itertools
import os
import random
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from drill import Drill
from wire import Json, code

from clients import Client, ok

STORIES = int(os.environ.get("PROMISES_STORIES", "150"))
LINES = 12
TEXT = "".join(f"Term {chr(65 + n)} is old{chr(97 + n)} for now.\n" for n in range(LINES)) + "Signed today.\n"
PLAIN = ("revert", "part", "author", "sparing", "undo", "restore")
SETTLEMENTS = ("settle_keep", "settle_remove", "settle_restore")
STEPS = (*PLAIN, *SETTLEMENTS, "keep", "original")
CONTESTS = ("plural", "overwrite", "qualify", "strike", "move")


class Act(NamedTuple):
    kind: str
    who: str
    of: Any  # The number of an earlier act, an author, or the lines to edit
    flag: bool = False  # An edit leaves its run open, or a restore has a run
    stranded: bool = False

    def __str__(self) -> str:
        return f"{self.who} {self.kind}{'+' * self.flag} {self.of}{' TWICE' * self.stranded}"


def invent(dice: random.Random, contested: bool) -> tuple[list[Act], int, int]:
    """With the numbers of the first act in the cut, and of the first after it."""
    acts, lines = list[Act](), iter(range(LINES))
    cut = dice.randint(1, 5) + contested
    heal = cut + dice.randint(1, 4)
    while len(acts) < heal + dice.randint(0, 4):
        n, who = len(acts), dice.choice(["kim", "lee"])
        edits = [i for i, it in enumerate(acts) if it.kind == "edit"]
        steps = [i for i, it in enumerate(acts) if it.kind in STEPS]
        kinds = [*(STEPS + CONTESTS if contested else PLAIN), "undo", "undo", "restore", "edit", "accept", "ctrlz"]
        kind = dice.choice(CONTESTS if contested and n == 1 else kinds) if edits else "edit"
        of: Any
        if kind == "edit" and len(edits) < LINES // 2:
            who, of = dice.choice(["bot", "bot", "kim"]), (next(lines), next(lines))
        elif kind == "undo" and steps:
            of = dice.choice(steps + steps[-1:] * 2)
        elif kind in ("author", "sparing"):
            of = dice.choice([it.who for it in acts if it.kind != "accept"])
        elif kind == "restore":
            of = dice.randrange(-1, n)
        elif kind in CONTESTS:
            of = dice.choice(acts[dice.choice(edits)].of)
        elif kind in SETTLEMENTS and steps:
            of = 0
        elif kind in ("revert", "keep", "original", "part", "accept", "ctrlz"):
            of = dice.choice(edits)
            who = acts[of].who if kind == "ctrlz" else who
        else:
            continue
        can = cut <= n < heal and kind in STEPS and kind != "sparing" and (isinstance(of, str) or of < cut)
        acts.append(Act(kind, who, of, dice.random() < 0.3, can and (n == cut or dice.random() < 0.5)))
    return acts, cut, heal


class Telling:
    def __init__(self, d: Drill, people: dict[str, Client], story: tuple[list[Act], int, int]) -> None:
        self.d, self.people, (self.acts, self.cut, self.heal) = d, people, story
        self.doc = "/docs/" + d.do("m2", "/docs", {"title": "Terms", "text": TEXT}, d.admin)["id"]
        self.seen = {-1: d.do("m2", self.doc)}
        self.replies: dict[int, Json] = {}
        self.sent: dict[int, tuple[str, Json]] = {}
        self.texts: list[tuple[str, str]] = []

    def text(self, peer: str = "m2") -> str:
        return str(self.d.do(peer, self.doc)["text"])

    def told(self, upto: int) -> str:
        marks = {self.cut: "CUT ", self.heal: "HEAL "}
        return "; ".join(f"{marks.get(n, '')}{n}: {act}" for n, act in enumerate(self.acts[: upto + 1]))

    def request(self, n: int) -> tuple[str, Json] | None:
        kind, who, of, flag, _ = self.acts[n]
        if kind in ("author", "sparing"):
            return "/reverts", {"author": of, "spare_accepted": kind == "sparing"}
        if kind == "restore":
            base = self.seen[n - 1] if n <= self.cut else self.d.do("m2", self.doc)
            body = {"base": base["version"], "edits": [{"restore": self.seen[of]["version"]}]}
            if flag and not self.acts[n].stranded:
                body["run"] = self.d.do("m2", self.doc + "/runs", {}, self.people[who])["run"]
            return "/edits", body
        if kind in SETTLEMENTS:
            read = self.d.do("m2", self.doc + "/places")
            body = {"action": kind.removeprefix("settle_"), "previewed": read["version"]}
            return (f"/places/{read['places'][0]['id']}/settle", body) if read["places"] else None
        earlier = self.replies[of]
        if kind in ("keep", "original"):
            choice = {"contested": kind, "previewed": self.d.do("m2", self.doc)["version"]}
            return "/reverts", {"run": earlier["run"], "include_unseen": True} | choice
        if kind == "undo":
            return (f"/reverts/{earlier['revert']}/undo", {}) if earlier.get("revert") else None
        if kind == "accept":
            return f"/runs/{earlier['run']}/accept", {"previewed": self.d.do("m2", self.doc)["version"]}
        if kind == "revert":
            return "/reverts", {"run": earlier["run"], "include_unseen": True}
        span = {"first": earlier["change"], "last": earlier["change"]}
        return ("/reverts", span) if kind == "part" else ("/edits/undo", span | {"redo": flag})

    def play(self, n: int) -> None:
        d, act, who = self.d, self.acts[n], self.people[self.acts[n].who]
        before = self.text()
        reply: Json = {}
        if act.kind == "edit":
            run = d.do("m2", self.doc + "/runs", {}, who)["run"]
            for letter in (chr(97 + line) for line in act.of):
                edits = [{"find": "old" + letter, "replace": act.who.upper() + letter.upper()}]
                reply = d.do("m2", self.doc + "/edits", {"run": run, "edits": edits}, who)
            if not act.flag:
                d.do("m2", f"{self.doc}/runs/{run}/close", {}, who)
        elif act.kind in CONTESTS:
            reply = self.contest(act)
        elif request := self.request(n):
            path, body = self.doc + request[0], request[1] | {"key": f"k{n}"}
            while (answer := who.call("m2", path, body, timeout=20))[0] == 429:
                time.sleep(0.2)
            if ok(answer[0]):
                reply, self.sent[n] = answer[1], (path, body)
        self.replies[n], self.seen[n] = reply, d.do("m2", self.doc)
        self.texts.append((self.told(n), new_words(self.seen[n]["text"])))
        self.judge(n, before, self.seen[n]["text"], reply)

    def contest(self, act: Act) -> Json:
        read, who = self.d.do("m2", self.doc), self.people[act.who]
        if not (line := re.search(rf"Term {chr(65 + act.of)} is (\S+).*\n", read["text"])):
            return {}
        start, end = line.span(1)
        edit = {
            "plural": {"at": end, "delete": 0, "insert": "S"},
            "overwrite": {"at": start, "delete": end - start, "insert": "OTHER"},
            "qualify": {"at": end, "delete": 0, "insert": " NET"},
            "strike": {"at": line.start(), "delete": len(line[0]), "insert": ""},
            "move": {"move": {"find": line[0].strip()}, "after": {"find": "Signed today."}},
        }[act.kind]
        run = self.d.do("m2", self.doc + "/runs", {}, who)["run"]
        reply = self.d.do("m2", self.doc + "/edits", {"run": run, "base": read["version"], "edits": [edit]}, who)
        self.d.do("m2", f"{self.doc}/runs/{run}/close", {}, who)
        return reply

    def judge(self, n: int, before: str, after: str, reply: Json) -> None:
        def claim(promises: str, what: str, got: Any, want: Any) -> None:
            self.d.claim(promises, f"{what} [{self.told(n)}]", got, want)

        act, was, shown = self.acts[n], new_words(before), new_words(after)
        is_plain = all(it.kind not in CONTESTS for it in self.acts)
        if is_plain:
            claim("R2 R17", "one value a line", [len(line.split()) for line in after.splitlines()[:-1]], [6] * LINES)
        if not reply:
            return claim("S4", "a refusal", shown, was)
        if act.kind in STEPS and "changed" in reply:
            claim("C5" if act.kind == "restore" else "R19", "`changed`", reply["changed"], before != after)
        if act.kind == "restore":
            claim("V3", "a restore", shown, new_words(self.seen[act.of]["text"]))
        if is_plain and act.kind in ("revert", "part"):
            gone = [chr(65 + line) for line in self.acts[act.of].of[act.kind == "part" :]]
            claim("R1 R3", "a revert", shown, " ".join(it for it in was.split() if it[-1] not in gone))
        if is_plain and act.kind == "author":
            claim("R16", "a take-back", [it for it in shown.split() if it.startswith(act.of.upper())], [])
        if act.kind == "undo" and act.of == n - 1 and n != self.heal + 1 and self.seen[n - 2]["text"] != before:
            claim("U2", "an undo at once", shown, new_words(self.seen[n - 2]["text"]))

    def strand(self) -> None:
        for n, (path, body) in self.sent.items():
            if self.acts[n].stranded:
                self.people[self.acts[n].who].call("m1", path, body | {"wait_ms": 0}, timeout=20)

    def repeat(self) -> None:
        before = self.text()
        for n, (path, body) in self.sent.items():
            status, reply = self.people[self.acts[n].who].call("m2", path + "?resent=true", body, timeout=20)
            if status != 429 and not self.acts[n].stranded:
                names = [[code(it), it.get("revert"), it.get("change")] for it in (reply, self.replies[n])]
                self.d.claim("T2 T5", f"the receipt of act {n} again [{self.told(99)}]", *names)
        got = new_words(self.text())
        self.d.claim("T1", f"every key again [{self.told(99)}]", got, new_words(before))


def new_words(text: str) -> str:
    """A short form of a text. Lines that are as they began, and in their place, are left out."""
    first, short = TEXT.splitlines(), list[str]()
    for line in text.splitlines():
        rest = next((first[n:] for n, it in enumerate(first) if it[:6] == line[:6]), first)
        short += ["-" + it[5] for it in first[: len(first) - len(rest)]]
        short += [] if rest[:1] == [line] else [re.sub(r"^Term . is (\S+) for now\.$", r"\1", line) or "¶"]
        first = rest[bool(rest) and rest[0][:6] == line[:6] :]
    return " ".join(short)


def tell(d: Drill, contested: bool) -> None:
    people = {name: Client(d.w, name, "agent" if name == "bot" else "person") for name in ("bot", "kim", "lee")}
    stories = [invent(d.f.dice, contested) for _ in range(STORIES)]
    pairs = [(Telling(d, people, story), Telling(d, people, story)) for story in stories]

    def each(job: Callable[[Telling], object], only_second: bool = False) -> None:
        with ThreadPoolExecutor(24) as pool:
            list(pool.map(job, [it for pair in pairs for it in pair[only_second:]]))

    def alike(it: Telling) -> None:
        for peer in ("m1", "m3"):
            got, want = (new_words(it.text(p)) for p in (peer, "m2"))
            d.claim("C1 C2", f"{peer} and m2 [{it.told(99)}]", got, want)

    each(lambda it: list(map(it.play, range(it.cut))))
    d.safe()
    with d.f.cut("isolate", ["m1"]):
        d.soon(lambda: d.health("m1"), "cut_off")
        time.sleep(6)  # Until the links have closed
        each(lambda it: list(map(it.play, range(it.cut, it.heal))))
        each(Telling.strand, only_second=True)
    for _ in range(2):
        d.safe()
        time.sleep(2)
    each(lambda it: it.texts.append((it.told(it.heal - 1) + "; HEAL", new_words(it.text()))))
    each(lambda it: list(map(it.play, range(it.heal, len(it.acts)))))
    for once, twice in pairs:
        both = list(zip(once.texts, twice.texts, strict=True))
        (told, want), (_, got) = next(itertools.dropwhile(lambda it: it[0] == it[1], both), both[-1])
        d.claim("T1 T5", f"with and without copies [{told}]", got, want)
    each(Telling.repeat, only_second=True)
    d.safe()
    each(alike)
    texts = {it: new_words(it.text()) for pair in pairs for it in pair}
    d.f.power_cut(d.c.members)
    d.safe()
    each(lambda it: d.claim("S2", f"after a power cut [{it.told(99)}]", new_words(it.text("m1")), texts[it]))


def copies_of_steps(d: Drill) -> None:
    tell(d, contested=False)


def copies_of_choices(d: Drill) -> None:
    tell(d, contested=True)


def steps_beside_the_last_release(d: Drill) -> None:
    if not (old := os.environ.get("RETRACT_LAST")):
        return
    d.c.programs, d.c.holding = {"m3": old}, {"m1"}
    try:
        tell(Drill(d.c, d.w, d.folder + "-mixed", 3), contested=True)
    finally:
        d.c.programs, d.c.holding = {}, set()


DRILLS = {copies_of_steps: 3, copies_of_choices: 3, steps_beside_the_last_release: 3}

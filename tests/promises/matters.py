"""Stories of reviewing, each in a small document of its own: comments, accepting, versions, Word, clauses and sweeps.

Every step goes to any peer or the laptop, and is sent again, elsewhere, until it is saved. So a story knows what must hold after
each step. It records that beside what it got, as a `claim`, and what must hold for good as `due`. judge_matters.py compares them.
"""

# Its closures are all called within the turn of the loop that makes them.
# ruff: noqa: B023

import contextlib
import re
import time
from collections.abc import Callable
from typing import Any

import across
import wordfile
from wire import Json, code, now

from clients import NAMES, WORD, Client, World, ok, together

# What a write is called, its path and its body
Write = tuple[str, str, Json]
# A clause, and its line before and after
Change = tuple[str, str, str]

AGAIN = ("missing_changes", "rate_limited")


class GaveUp(Exception):
    """The story cannot know its document's state any more."""


def nap(seconds: float) -> bool:
    time.sleep(seconds)
    return False


def threads_of(reply: Json) -> Json:
    return {
        t["text"]: [t["quote"], t["resolved"], t["shared"], sorted(r["text"] for r in t["replies"])]
        for t in reply["comments"]
    } | {"count": len(reply["comments"])}


def reviews_of(reply: Json) -> Json:
    return {p["clause"]: p["review"] for p in reply["passages"]}


def names_of(reply: Json) -> list[list[str]]:
    return sorted([v["name"], v["version"]] for v in reply["versions"])


def patched(text: str, hunks: list[Json]) -> str:
    for h in reversed(hunks):
        text = text[: h["at"]] + h["inserted"] + text[h["at"] + len(h["removed"]) :]
    return text


class Matter:
    def __init__(self, me: Client, other: Client) -> None:
        self.me, self.other, self.w, self.dice = me, other, me.w, me.dice
        self.agent = Client(self.w, f"agent{me.name()}", "agent")
        self.mixed = bool(self.w.upgrading.value)
        self.doc: str | None
        self.seen: list[str]
        self.sent: list[tuple[Client, str, Json, str, str | None]]
        self.due: Json
        self.doc, self.pinned, self.seen, self.sent, self.due = None, False, [], [], {}
        self.text = "".join(f"{n}. Part. {' '.join(self.w.word() for _ in range(9))} end.\n" for n in range(1, 13))
        self.free = self.dice.sample(range(1, 12), 11)  # The clauses that no step has used

    def begin(self, **content: Any) -> Json:
        body = {"title": "matter", **(content or {"text": self.text}), "replicas": self.dice.choice([3, 3, 4, 5])}
        reply = self.put("create", None, body)
        self.doc = reply["id"]
        if self.dice.random() < 0.6:
            ada = Client(self.w, "ada")
            self.pinned = ok(ada.call("lap", f"/pins/{self.doc}", method="PUT", timeout=1, tag="pin", doc=self.doc)[0])
        return reply

    def claim(self, promises: str, what: str, got: Any, want: Any, raced: list[float] | None = None) -> None:
        self.w.record(e="claim", doc=self.doc, promises=promises, what=what, got=got, want=want, raced=raced, t=now())
        if got != want and not raced:
            raise GaveUp("a claim failed")

    def peer(self) -> str:
        return "lap" if self.dice.random() < (0.12 if self.pinned else 0.03) else self.me.peer(0.3)

    def at(self, peer: str) -> Json | None:
        """The document on this peer, if that has all that the story has written."""
        view = None
        for version in self.seen[-3:]:
            status, view = self.me.call(peer, f"/docs/{self.doc}?after={version}&wait_ms=500", timeout=1.5, tag="look")
            if status != 200:
                return None
        return view

    def get(self, part: str = "", body: Json | None = None, who: Client | None = None, refusal: bool = False) -> Any:
        def attempt() -> Any:
            view = self.at(peer := self.peer())
            if not view or not part:
                return view
            status, reply = (who or self.me).call(peer, f"/docs/{self.doc}{part}", body, tag="look")
            return reply if ok(status) or 400 <= status < 500 and code(reply) not in AGAIN else None

        if not (reply := self.me.insist(attempt, 40)):
            raise GaveUp("no read")
        if code(reply) and not refusal:
            self.claim("X1", f"{part} was refused", reply, None)
        return reply

    def put(
        self,
        what: str,
        part: str | None,
        body: Json,
        who: Client | None = None,
        peer: str | None = None,
        unsaved: bool = False,
        refusal: bool = False,
    ) -> Json:
        """A keyed write, by the rules of api.md, until it is saved."""
        who, path = who or self.me, "/docs" if part is None else f"/docs/{self.doc}{part}"
        body = {**body, "key": f"k{who.name()}"}
        end, cut_off, in_doubt, alone, tries = now() + 50, list[str](), False, False, 0

        reply: Json

        def send(peer: str, query: str) -> tuple[int, Json]:
            wait = {"wait_ms": 100 if unsaved else self.dice.choice([0, 300, 1200])}
            return who.call(peer, path + query, body | wait, timeout=4, tag="keyed", what=what, doc=self.doc)

        while now() < end and not who.stopped():
            to = cut_off[0] if alone else peer or self.peer()
            if self.doc and not self.at(to):
                continue
            query = "" if what in ("create", "open") else "?alone=true" if alone else "?resent=true" * (tries > 0)
            if not tries and not peer and self.doc and self.dice.random() < 0.1 and self.at(second := self.peer()):
                in_doubt = True  # The first try is slow, and its retry overtakes it
                both = together(lambda: send(to, ""), lambda: send(second, "?resent=true" * (what != "open")))
                status, reply = min(
                    both, key=lambda r: 400 <= r[0] < 500
                )  # One try's refusal says nothing of the other
            else:
                status, reply = send(to, query)
            tries += 1
            if ok(status) and (reply["saved"] or unsaved):
                self.seen += [v for v in [reply.get("after") or reply.get("version")] if v]
                self.sent.append((who, path, body, what, to if alone else None))
                return reply
            if 400 <= status < 500 and code(reply) not in AGAIN:
                if code(reply) == "run_closed" and self.mixed:
                    raise GaveUp("`run_closed` in the upgrade")
                if reply["error"].get("uncertain"):
                    raise GaveUp("refused, but an earlier try may stand")
                if not refusal:
                    self.claim("X1", f"{what} was refused by {to}", reply, None)
                return reply
            if code(reply) == "cut_off":
                cut_off.append(to)
            elif status != -1 and code(reply) != "catching_up" and not 400 <= status < 500:
                in_doubt = True
            alone = alone or bool(cut_off) and not in_doubt and (bool(peer) or self.dice.random() < 0.3)
            time.sleep(0.1 * ok(status))
        raise GaveUp(f"{what} was not saved")

    def race(self, first: Write, second: Write) -> tuple[list[float], list[Json]]:
        """Two writes, if possible one on the offline laptop. Gives the times, from which the judge tells whether they raced."""
        lap = NAMES.index("lap")
        if self.dice.random() < 0.5:
            first, second = second, first
        offline = self.pinned and self.me.insist(lambda: self.at("lap"), 10)
        offline = offline and self.me.insist(lambda: nap(0.1) or self.w.sick[lap], 10)
        t0 = now()
        replies = [self.put(*first, peer="lap" if offline else None, unsaved=bool(offline))]
        who, path, body, what, _ = self.sent[-1]
        hidden = self.seen.pop()
        replies.append(self.put(*second, who=self.other, peer=self.me.peer(0) if offline else None))
        t1 = now()
        self.seen.append(hidden)

        def saved() -> Any:
            wait = {"wait_ms": 1000}
            return who.call("lap", path + "?alone=true", body | wait, tag="keyed", what=what, doc=self.doc)[1].get(
                "saved"
            )

        if offline and not self.me.insist(saved, 50):
            raise GaveUp("the laptop's write was not saved")
        return [t0, t1] if offline else [0, 0], replies

    def word(self, clause: int, i: int = 4) -> str:
        return str(WORD.findall(self.text.splitlines()[clause - 1])[i])

    def open(self, who: Client) -> str:
        return str(self.put("open", "/runs", {"label": "labelq"}, who)["run"])

    def edit(
        self,
        edits: list[Json],
        who: Client | None = None,
        run: str | None = None,
        base: str | None = None,
        what: str = "edit",
        **more: Any,
    ) -> Json:
        body = {"edits": edits} | ({"run": run} if run else {}) | more.pop("more", {})
        if base or self.dice.random() < 0.6:
            body["base"] = base or self.get()["version"]
        return self.put(what, "/edits", body, who, **more)

    def change(self, who: Client | None = None, run: str | None = None) -> Change:
        """Replaces, adds or deletes a word in an unused clause. Gives the clause, and its line before and after."""
        n = self.free.pop()
        a, b, new = self.word(n, 3), self.word(n), self.w.word()
        find, replace = self.dice.choice([(b, new), (b, f"{b} {new}"), (f"{a} {b}", a)])
        self.last = self.edit([{"find": find, "replace": replace}], who, run)
        line, self.text = self.text.splitlines()[n - 1], self.text.replace(find, replace)
        return str(n), line, line.replace(find, replace)

    def without(self, changes: list[Change]) -> str:
        text = self.text
        for _, before, after in changes:
            text = text.replace(after, before)
        return text

    def reads(self, promises: str, what: str, text: str | None = None) -> None:
        self.text = text or self.text
        self.claim(promises, what, self.get()["text"], self.text)

    def sweep(self, path: str, body: Json) -> Any:
        """Goes from peer to peer until the sweep, or its undo, is complete."""

        def attempt() -> Any:
            nonlocal path, body
            status, reply = self.me.call(
                self.me.peer(0.6), path, body | {"wait_ms": 1500}, timeout=6, tag="swept", doc=self.doc
            )
            if ok(status) and not path.endswith("undo") and not body.get("dry_run"):
                if any(d.get("unsure") for d in reply["docs"]):
                    path, body = f"/sweeps/{reply['sweep']}/resume", {"unsure": "take"}
                elif self.dice.random() < 0.5:
                    path, body = f"/sweeps/{reply['sweep']}/resume", {}
            time.sleep(0.1)
            if ok(status) and body.get("dry_run"):
                return not reply["unreachable"] and not any(d["error"] for d in reply["docs"]) and reply
            return ok(status) and reply["complete"] and reply

        if not (reply := self.me.insist(attempt, 50)):
            raise GaveUp("the sweep was not complete")
        time.sleep(2.1)  # A read with every replica in touch then has it

        def current() -> Any:
            view = self.at(self.me.peer(0))
            return view and all(r["in_touch"] for r in view["replicas"]) and view or nap(0.2)

        if not (view := self.me.insist(current, 40)):
            raise GaveUp("never in touch")
        self.seen.append(view["version"])
        return reply


def comments(m: Matter) -> None:
    m.begin()
    threads: Json
    a: Any
    b: Any
    threads, ids = {}, {}

    def check(promises: str, what: str, raced: list[float] | None = None) -> Json:
        reply = m.get("/comments")
        m.claim(promises, what, got := threads_of(reply), threads | {"count": len(threads)}, raced)
        text = m.get(f"?at={reply['version']}")["text"]
        m.claim("K1", "the text beside comments", text, m.text)
        quotes = [text[t["at"] : t["at"] + t["len"]] for t in reply["comments"]]
        m.claim("K2", "the text at each thread", quotes, [t["quote"] for t in reply["comments"]])
        return got

    for _ in range(12):
        does = m.dice.choice(["add", "reply", "resolve", "share", "delete", "move", "detach", "race", "export"])
        if len(threads) < 2 or does == "add" and len(threads) < 4:
            quote, t = " ".join(m.word(m.free[-1], i) for i in (3, 4)), m.w.word()
            m.free.pop()
            if any(quote == x[0] for x in threads.values()):
                continue
            view, shared = m.get(), m.dice.random() < 0.4
            where = m.dice.choice(
                [{"find": quote}, {"at": view["text"].index(quote), "len": 17, "base": view["version"]}]
            )
            ids[t] = m.put("comment", "/comments", {"text": t, "shared": shared, **where})["comment"]
            threads[t] = [quote, False, shared, []]
            check("K1", "after a comment")
            continue
        thread, path = threads[t := m.dice.choice(list(threads))], f"/comments/{ids[t]}"
        if does == "reply":
            m.put("reply", path + "/replies", {"text": (r := m.w.word())}, m.dice.choice([m.agent, m.other]))
            thread[1], thread[3] = False, sorted(thread[3] + [r])
        elif does == "resolve":
            thread[1] = not thread[1]
            m.put("resolve", path + "/resolve", {"resolved": thread[1]})
        elif does == "share":
            thread[2] = not thread[2]
            m.claim(
                "A6 K4", "an agent shares", code(m.get(path + "/share", {"shared": True}, m.agent, True)), "forbidden"
            )
            m.put("share_comment", path + "/share", {"shared": thread[2]})
        elif does == "delete":
            m.claim("K5", "another's delete", code(m.get(path + "/delete", {}, m.other, True)), "forbidden")
            m.put("delete_comment", path + "/delete", {})
            del threads[t]
        elif does == "move":
            lines = m.text.splitlines(keepends=True)
            line = next(x for x in lines if thread[0] in x)
            target = m.dice.choice([x for x in lines if x != line and line + x not in m.text])
            m.edit([{"move": {"find": line[:-1]}, "before": {"find": target[:-1]}}], m.other, what="move")
            m.text = m.text.replace(line, "").replace(target, line + target)
        elif does == "detach":
            run, view, quote, text = m.open(m.agent), m.get(), thread[0], m.text
            m.edit([{"at": text.index(quote) - 1, "delete": 18}], m.agent, run, view["version"])
            thread[0], m.text = "", text.replace(" " + quote, "")
            check("K2", "with its words deleted")
            m.put("revert", "/reverts", {"run": run, "include_unseen": True})
            thread[0], m.text = quote, text
        elif does == "race":
            r, yes = m.w.word(), ("resolve", path + "/resolve", {"resolved": True})
            i, a, b = m.dice.choice([
                (1, yes, ("resolve", path + "/resolve", {"resolved": False})),
                (1, yes, ("reply", path + "/replies", {"text": r})),
                (2, *[("share_comment", path + "/share", {"shared": s}) for s in (True, False)]),
            ])  # fmt: skip
            raced, _ = m.race(a, b)
            thread[i], thread[3] = False, sorted(thread[3] + [r] * (b[0] == "reply"))
            thread[i] = check("K3" if i == 1 else "K4", "after a race", raced)[t][i]
        elif does == "export":
            held = set(
                WORD.findall(
                    "".join(v for k, v in wordfile.unpack(m.get("/exports", {})["docx"]).items() if "comments" in k)
                )
            )
            m.claim("D4 K4", "the comments in an export", sorted(held), sorted(t for t, x in threads.items() if x[2]))
        check(
            {"reply": "K3", "resolve": "K3", "share": "K4", "delete": "K5", "move": "K2", "detach": "K2 K5"}.get(
                does, "K1"
            ),
            f"after {does}",
        )
    m.due["/comments"] = threads | {"count": len(threads)}


def accepting(m: Matter) -> None:
    m.begin()
    run = m.open(m.agent)
    path, changes = f"/runs/{run}", [m.change(m.agent, run) for _ in range(3)]
    read = m.get(path + "/passages")
    ids = {p["clause"]: p["id"] for p in read["passages"]}
    changes.append(m.change(m.agent, run))
    accept, chosen = {"previewed": read["version"]}, set(ids)
    m.claim("A6", "an agent accepts", code(m.get(path + "/accept", accept, m.agent, True)), "forbidden")
    if m.dice.random() < 0.6:
        chosen = set(m.dice.sample(list(ids), 2))
        accept["passages"] = [ids[n] for n in chosen]
    m.put("accept", path + "/accept", accept)

    def check(promises: str, what: str, rest: str = "open", raced: list[float] | None = None) -> Json:
        m.due[path + "/passages"] = want = {n: "accepted" if n in chosen else rest for n, _, _ in changes}
        m.claim(promises, what, got := reviews_of(m.get(path + "/passages")), want, raced)
        whole = next(s for s in ("open", "accepted", "taken_back") if s in got.values())
        m.claim("E2", "the run's review", m.get(path)["review"], whole)
        return got

    check("E1", "after accepting")
    if m.dice.random() < 0.4:
        one = {"previewed": read["version"], "passages": [ids[n := chosen.pop()]]}
        raced, _ = m.race(("accept", path + "/accept", one), ("accept", path + "/accept", one | {"accepted": False}))
        if check("E2", "after a race with a lift", raced=raced)[n] == "accepted":
            chosen.add(n)
    if m.dice.random() < 0.3:
        whole, text = {"run": run, "include_unseen": True}, m.text
        listed = m.get("/reverts", whole | {"dry_run": True}).get("accepted", [])
        m.claim("E3", "the dry run's `accepted`", sorted(p["clause"] for p in listed), sorted(chosen))
        revert = m.put("revert", "/reverts", whole)["revert"]
        m.reads("E3", "after a revert of accepted work", m.without(changes))
        late = m.edit([{"find": m.word(12), "replace": "late"}], m.agent, run, m.get()["version"], refusal=True)
        m.claim("R12", "an edit to a reverted run", code(late), "run_reverted")
        m.put("undo", f"/reverts/{revert}/undo", {})
        m.reads("U2", "after its undo", text)
        check("E3", "after the undo")
    changes += [m.change(m.agent, run) for _ in range(m.dice.randint(0, 3)) if not nap(m.dice.uniform(0, 1.4))]
    loose = [m.change(m.agent) for _ in range(m.dice.randint(0, 1))]
    m.change(m.other)
    text, rest = m.text, [c for c in changes if c[0] not in chosen] + loose
    body = {"author": m.agent.author, "spare_accepted": True}
    if by_sweep := m.dice.random() < 0.7:
        name = m.sweep("/sweeps", body | {"key": f"k{m.me.name()}"})["sweep"]
    else:
        name = m.put("revert", "/reverts", body)["revert"]
    got = m.get()["text"]
    m.claim("E4", "accepted edits that went", [n for n, _, line in changes if n in chosen and line not in got], [])
    m.claim(
        "E4 Y4" if by_sweep else "E4", "unaccepted edits that stayed", [n for n, _, line in rest if line in got], []
    )
    m.reads("E4", "after sparing accepted work", m.without(rest))
    check("E4", "after sparing", "taken_back")
    if m.dice.random() < 0.5:
        m.sweep(f"/sweeps/{name}/undo", {}) if by_sweep else m.put("undo", f"/reverts/{name}/undo", {})
        m.reads("U4 W4" if by_sweep else "U2", "after the undo of sparing", text)
        check("E3", "after the undo of sparing")


def sweeping(m: Matter) -> None:
    m.begin()
    theirs = [m.change(m.other, run := m.open(m.other))]
    rogue = m.dice.choice([m.agent, Client(m.w, f"rogue{m.me.name()}")])
    changes = [m.change(rogue, m.open(rogue)) for _ in range(2)]
    if rogue is not m.agent:
        m.put("revert", "/reverts", {"run": run, "include_unseen": True}, rogue)
    else:
        m.claim(
            "A6",
            "an agent reverts a person",
            code(m.get("/reverts", {"run": run, "include_unseen": True}, rogue, True)),
            "forbidden",
        )
    body, promises = {"author": rogue.author}, "R16 Y4"
    if m.dice.random() < 0.5:
        body["previewed"], promises = m.sweep("/sweeps", body | {"dry_run": True})["preview"], "W2"
        m.change(rogue, m.open(rogue))
    body["key"] = f"k{m.me.name()}"
    name, before = m.sweep("/sweeps", body)["sweep"], m.without(theirs * (rogue is not m.agent))
    m.reads(promises, "after a sweep", m.without(changes))
    _, old, new = m.change(rogue, m.open(rogue))
    for path, again in (("/sweeps", body), (f"/sweeps/{name}/resume", {})):
        m.me.call(m.me.peer(), path, again | {"wait_ms": 1500}, timeout=6, tag="swept", doc=m.doc)
    m.reads("W1", "a later run, after a retry and a resume")
    if m.dice.random() < 0.5:
        m.sweep(f"/sweeps/{name}/undo", {})
        m.reads("U4 W4 R16", "after the sweep's undo", before.replace(old, new))


def versions(m: Matter) -> None:
    m.begin(**m.dice.choice([{}, {"docx": wordfile.make(m.text)}]))
    run: str | None
    texts, named = {"original": m.text}, []
    for name in ("one", "two"):
        run = m.open(m.agent)
        m.change(m.agent, run), m.change(m.other)
        named.append([name, m.put("name", "/versions", {"name": name})["at"]])
        texts[f"name:{name}"] = m.text
    m.claim("V1", "a name's second use", code(m.get("/versions", {"name": "one"}, m.other, True)), "conflict")
    m.change(m.other)
    for name, text in texts.items():
        m.claim("V2", f"the text at {name}", m.get(f"?at={name}")["text"], text)
    hunks = m.get("/changes?since=name:one&until=name:two")["hunks"]
    m.claim("C6", "a comparison", patched(texts["name:one"], hunks), texts["name:two"])
    by = sorted([w["author"] for w in h["by"]] for h in hunks)
    m.claim("V4", "who made each hunk", by, sorted([[m.agent.author], [m.other.author]]))
    view, name, run = m.get(), m.dice.choice(list(texts)), m.dice.choice([None, m.open(m.me)])
    _, old, new = m.change(m.other)
    before, reply = m.text, m.edit([{"restore": name}], run=run, base=view["version"], what="restore")
    m.claim("V3 C5", "the restore's own version", m.get(f"?at={reply['version']}")["text"], texts[name])
    m.reads("V3", "after a restore", texts[name].replace(old, new))
    if m.dice.random() < 0.5:
        m.put("revert", "/reverts", {"run": reply["run"], "include_unseen": True})
        m.reads("V3", "with the restore taken back", before)
    elif m.dice.random() < 0.7:
        m.put("ctrl_z", "/edits/undo", {"first": reply["change"], "last": reply["change"]})
        m.reads("U5", "after Ctrl-Z of the restore", before)
    if m.dice.random() < 0.4:
        calls = [
            lambda v=v, who=who: m.put("name", "/versions", {"name": "both", "at": v}, who, refusal=True)
            for (_, v), who in zip(named, (m.me, m.other), strict=True)
        ]
        if None in (replies := together(*map(quietly, calls))):
            raise GaveUp("name was not saved")
        both = [["both", r["at"]] for r in replies if "at" in r]
        m.claim(
            "V1",
            "a name given twice at once",
            code(m.get("?at=name:both", refusal=True)),
            [None, "ambiguous"][len(both) - 1],
        )
        named += both
    m.due["/versions"] = sorted(named)
    m.due["?at=name:one"] = texts["name:one"]


def quietly(job: Callable[[], Json]) -> Callable[[], Json | None]:
    def call() -> Any:
        with contextlib.suppress(GaveUp):
            return job()

    return call


def word(m: Matter) -> None:
    first, named = m.text, []

    def theirs(*authors: str | None) -> list[tuple[str | None, str, str]]:
        made = [(a, m.word(m.free.pop()), m.w.word()) for a in authors]
        for _, old, new in made:
            m.text = m.text.replace(old, new)
        return made

    reply = m.begin(docx=wordfile.answer(wordfile.make(first), theirs("Olga")), **{"from": "Acme"})
    m.reads("D1", "after the import")
    m.claim("D1", "the original", m.get("?at=original")["text"], first)
    m.claim("D1", "its runs", [r["outside"] for r in reply["runs"]], ["Olga"])
    received = m.get("?at=received")
    named.append(["received", received["version"]])
    m.put("comment", "/comments", {"text": "internalq", "find": m.word(12)})
    for turn in range(m.dice.randint(1, 2)):
        m.change(m.agent, run := m.open(m.agent))
        redline = m.dice.random() < 0.7
        sent = m.put("send", "/exports", {"to": "Acme"} | ({"since": "received"} if redline else {}))
        named.append(["sent", sent["version"]])
        m.claim("D2 D3" if redline else "D2", "the export, accepted", wordfile.text(sent["docx"]), m.text)
        if redline and turn == 0:
            m.claim("D3", "the redline, rejected", wordfile.text(sent["docx"], "ins"), first)
            m.claim("D3", "its authors", wordfile.authors(sent["docx"]), sorted(["Olga", m.me.author]))
        leaks = re.findall(rf"internalq|labelq|{m.agent.author}", "".join(wordfile.unpack(sent["docx"]).values()))
        m.claim("D4", "what the export holds", leaks, [])
        m.claim("D11", "the unreviewed run", run in [x.get("run") for x in sent["warnings"]], True)
        m.claim("D5", "the version `sent`", m.get("?at=sent")["text"], m.text)
        m.claim(
            "D7",
            "an unchanged file",
            m.get("/imports", {"docx": sent["docx"], "from": "Acme", "dry_run": True})["runs"],
            [],
        )
        m.change(m.other)
        made = theirs("Pavel", None)
        body = {"docx": wordfile.answer(sent["docx"], made), "from": "Acme"}
        back = m.put("return", "/imports", body)
        named.append(["received", back["version"]])
        m.reads("D6", "after the return")
        runs = {None if r.get("untracked") else r["outside"]: r["run"] for r in back["runs"]}
        m.claim("D6", "the return's runs", sorted(map(str, runs)), ["None", "Pavel"])
        m.claim("D7", "the file again", m.put("return", "/imports", body, m.other)["repeated"], True)
        author, old, new = m.dice.choice(made)
        m.put("revert", "/reverts", {"run": runs[author]})
        m.reads("D6", "with one of their runs taken back", m.text.replace(new, old))
    parts = wordfile.unpack(sent["docx"])
    table = f"<w:tbl><w:tr><w:tc><w:p>{wordfile.run('A new cell')}</w:p></w:tc></w:tr></w:tbl>"
    parts[wordfile.BODY] = parts[wordfile.BODY].replace("</w:p>", "</w:p>" + table, 1)
    seen = m.get("/imports", {"docx": wordfile.pack(parts), "from": "Acme", "base": sent["version"], "dry_run": True})
    m.claim("D8", "a new table", [x["text"].strip() for x in seen["not_applied"]], ["A new cell"])
    m.claim(
        "D10",
        "a bad file",
        code(m.get("/imports", body | {"docx": body["docx"][:400]}, refusal=True)),
        "unsupported_file",
    )
    m.due["/versions"], m.due["/exports"] = sorted(named), m.text


def clauses(m: Matter) -> None:
    def fresh() -> str:
        return " ".join(m.w.word() for _ in range(6))

    def written() -> str:
        return (
            "Terms\n\n"
            + "".join(
                f"{i + 1}. Part. {bodies[c]}, as Section {order.index(cites[c]) + 1} says.\n\n"
                for i, c in enumerate(order)
            )[:-1]
        )

    order, bodies, cites = list(range(8)), [fresh() for _ in range(16)], [m.dice.randrange(8) for _ in range(16)]
    m.text = written()
    m.begin()
    for _ in range(5):
        does, i, run = (
            m.dice.choice(["add", "add", "rewrite", "move"]),
            m.dice.randrange(len(order) - 1),
            m.open(m.agent),
        )
        view, before, old = m.get(), list(order), list(bodies)
        if does == "add":
            c = len(order)
            text = f"Part. {bodies[c]}, as Section {order.index(cites[c]) + 1} says."
            m.edit([{"add_clause": {"text": text, "before": str(i + 1)}}], m.agent, run, what="add_clause")
            order.insert(i, c)
            stale = m.edit(
                [{"clause": str(i + 1), "text": f"{i + 1}. Part. Stale."}], m.other, None, view["version"], refusal=True
            )
            m.claim("Q4", "a rewrite by a number that has passed on", code(stale), "no_match")
        elif does == "move":
            j = m.dice.choice([j for j in range(len(order)) if j not in (i, i + 1)])
            m.edit(
                [{"move": {"clause": str(i + 1)}, "before": {"clause": str(j + 1)}}],
                m.agent,
                run,
                what="move",
                more={"renumber": True},
            )
            order.insert(j - (i < j), order.pop(i))
        else:
            read = m.get(f"/clauses/{i + 1}")
            bodies[order[i]] = old[order[i]][:18] + fresh()[:17] + old[order[i]][-18:]
            edit = {"clause": str(i + 1), "text": read["text"].replace(old[order[i]], bodies[order[i]])}
            m.edit(
                [edit | {"read": {k: read["clause"][k] for k in ("at", "len")}}],
                m.agent,
                run,
                read["version"],
                what="rewrite",
            )
        promise = "Q3" if does == "rewrite" else "Q5"
        m.reads(promise, f"after {does}", written())
        m.claim(
            "Q1",
            "the outline",
            [c["name"] for c in m.get("/outline")["clauses"]],
            [str(n + 1) for n in range(len(order))],
        )
        if m.dice.random() < 0.5:
            c, new = m.dice.choice(before), m.w.word()
            m.edit([{"find": bodies[c][:8], "replace": new}], m.other)
            bodies[c], old[c] = new + bodies[c][8:], new + old[c][8:]
            revert = m.put("revert", "/reverts", {"run": run, "include_unseen": True})["revert"]
            order, bodies, before, old = before, old, order, bodies
            m.reads(f"{promise} R1", f"with {does} taken back", written())
            if m.dice.random() < 0.4:
                m.put("undo", f"/reverts/{revert}/undo", {})
                order, bodies = before, old
                m.reads("U2", f"after the undo of {does}", written())


def choosing(m: Matter) -> None:
    m.begin()
    old, new, theirs, run = m.word(3), m.w.word(), m.w.word(), m.open(m.agent)
    first, corrected = m.text, m.text.replace(old, theirs)
    m.edit([{"find": old, "replace": new}], m.agent, run)
    m.put("close", f"/runs/{run}/close", {}, m.agent)
    m.edit([{"find": new, "replace": theirs}], m.other)
    m.put("rename", "/rename", {"title": "matter renamed"})
    body = {"run": run, "include_unseen": True, "contested": "original"}
    m.claim("R13", "`original` unseen", code(m.get("/reverts", body, refusal=True)), "conflict")
    if m.dice.random() < 0.4:
        step = m.put("revert", "/reverts", body | {"previewed": m.get("/reverts", body | {"dry_run": True})["version"]})
        m.reads("R9", "after `original`", first)
    else:
        m.put("revert", "/reverts", body | {"contested": "exact"})
        again = m.put("revert", "/reverts", {"run": run, "include_unseen": True}, m.other)
        m.claim("R19", "a second revert", [again["changed"], again.get("redundant")], [False, True])
        read = m.get("/places")
        settle = {"action": "restore", "whole_spot": True, "previewed": read["version"]}
        step = m.put("settle", f"/places/{read['places'][0]['id']}/settle", settle)
        m.reads("R18", "after `restore`", first)
        m.claim("R18", "the spots left", m.get("/places")["spots"], [])
    m.put("undo", f"/reverts/{step['revert']}/undo", {})
    m.reads("R9 U2", "after the undo of a choice", corrected)


def guards(m: Matter) -> None:
    m.text = "Terms\n\n" + m.text.replace("\n", "\n\n")[:-1]
    m.begin()
    words = WORD.findall(m.text)
    run, base, new = m.open(m.agent), m.get()["version"], m.w.word()
    for old, word in ((words[22], new), (words[58], m.w.word())):  # In clauses 3 and 7
        m.edit([{"find": old, "replace": word}], m.agent, run)
        m.text = m.text.replace(old, word)

    def refusal(part: str, body: Json | None, who: Client = m.other) -> str | None:
        return code(m.get(part, body, who, True))

    m.claim(
        "Q2",
        "a stale quote",
        refusal("/edits", {"edits": [{"find": words[22], "replace": "a"}], "base": base}),
        "no_match",
    )
    m.claim(
        "Q2 X3", "a part of a word", refusal("/edits", {"edits": [{"find": words[0][1:], "replace": "a"}]}), "no_match"
    )
    m.claim(
        "Q2 X3", "a quote of many places", refusal("/edits", {"edits": [{"find": "Part", "replace": "a"}]}), "ambiguous"
    )
    m.claim("X1", "a name past its limit", refusal("/versions", {"name": "n" * 1001}), "bad_request")
    forger = Client(m.w, m.other.author)
    forger.token = forger.token[:-12] + "A" * 12
    m.claim("A1", "a spoilt token", refusal("/comments", None, forger), "unauthorized")
    preview = m.get("/reverts", {"run": run, "clause": "3", "dry_run": True})
    adders = [(who, m.open(who), f"Part. {m.w.word()} {m.w.word()} end.") for who in (m.me, m.other)]
    for who, own, text in adders:
        m.edit(
            [{"add_clause": {"text": text, "before": "2"}}],
            who,
            own,
            preview["version"],
            what="add_clause",
            refusal=True,
        )
    m.put("revert", "/reverts", {"run": adders[1][1], "include_unseen": True})
    lines = re.findall(r"Part.*", m.text)
    lines.insert(1, adders[0][2])
    m.reads(
        "Q5",
        "after a second `add_clause` on one base is refused or taken back",
        "Terms\n" + "".join(f"\n{i + 1}. {x}\n" for i, x in enumerate(lines)),
    )
    m.put("revert", "/reverts", {"run": run, "clause": "3", "previewed": preview["version"]})
    m.reads("R14", "after a revert of a clause that was renumbered since", m.text.replace(new, words[22]))
    read, at = m.get("/authorship"), 0
    for stretch in read["stretches"]:
        if at <= m.text.index(words[22]) < (at := at + stretch["len"]):
            m.claim("R17", "the restored word's author", read["writers"][stretch["writer"]]["author"], m.me.author)
    revision, names = m.get("/access")["revision"], [m.me.author, m.other.author, m.agent.author, "ada"]
    m.put("share", "/share", {"authors": names, "seen": revision})
    m.claim("A8", "a stale share", refusal("/share", {"authors": names + ["eve"], "seen": revision}), "conflict")


STORIES = [guards, comments, accepting, accepting, sweeping, versions, word, clauses, choosing, across.finding]


def teller(world: World, author: str, number: int) -> None:
    me, other = Client(world, author), Client(world, author + "colleague")
    while me.playing():
        story, m = STORIES[(number := number + 1) % len(STORIES)], Matter(me, other)
        if story is across.finding and world.upgrading.value:
            continue
        try:
            story(m)
            for who, path, body, what, alone in me.dice.sample(m.sent, 4):
                query = "?alone=true" if alone else "?resent=true" * (what not in ("create", "open"))
                holds = bool(m.at(peer := alone or m.peer()))
                who.call(peer, path + query, body | {"wait_ms": 300}, tag="keyed", what=what, doc=m.doc, holds=holds)
            world.record(e="due", doc=m.doc, story=story.__name__, parts={"": m.text} | m.due, t=now())
        except GaveUp as why:
            world.record(e="gave_up", doc=m.doc, story=story.__name__, why=str(why), t=now())
        if m.doc:
            Client(world, "ada").call("lap", f"/pins/{m.doc}", method="DELETE", timeout=0.5, tag="unpin", doc=m.doc)


def survey(world: World, events: list[Json], stage: str, before: float = float("inf")) -> None:
    """Sends every saved keyed write of the finished stories once more, and then reads what is due on each replica."""
    due = [e for e in events if e["e"] == "due" and e["t"] < before]
    writes: dict[str, Json] = {e["doc"]: {} for e in due}
    names: dict[str, Json] = {e["doc"]: {} for e in due}  # Each ID that a saved receipt gave, with its key
    for e in events:
        if e.get("tag") == "keyed" and e["reply"].get("saved") and "stage" not in e:
            writes.get(e["doc"] or e["reply"]["id"], {}).setdefault(e["body"]["key"], e)
            if e["reply"].get("revert"):
                names.get(e["doc"], {})[e["reply"]["revert"]] = e["body"]["key"]
    texts = {e["name"]: e["text"] for e in events if e["e"] == "text"}

    def each(due: list[Json]) -> None:
        admin = Client(world, "admin", "admin")

        def ask(who: Client, peer: str, path: str, body: Json | None = None, **notes: Any) -> Json:
            for _ in range(8):
                status, reply = who.call(peer, path, body, timeout=10, stage=stage, **notes)
                if status not in (-1, 0, 429, 503):
                    break
            return reply

        for e in due:
            for c in writes[e["doc"]].values():
                body = {k: v for k, v in c["body"].items() if k not in ("text_name", "wait_ms")}
                body |= {"text": texts[c["body"]["text_name"]]} if "text_name" in c["body"] else {}
                who = Client(world, c["who"], "agent" if c["who"].startswith("agent") else "person")
                ask(who, admin.peer(0), c["path"].split("?")[0], body, tag="keyed", what=c["what"], doc=e["doc"])
            for name, key in names[e["doc"]].items():
                ask(admin, admin.peer(0), f"/docs/{e['doc']}/reverts/{name}", tag="copy", key=key)
            view = ask(admin, admin.peer(0), f"/docs/{e['doc']}", tag="due", doc=e["doc"], part="")
            for peer in [r["peer"] for r in view.get("replicas", []) if r["peer"] != "lap"]:
                for part in {*e["parts"], "/comments", "/versions", "/reverts", "/places"}:
                    ask(
                        admin,
                        peer,
                        f"/docs/{e['doc']}{part}",
                        {} if part == "/exports" else None,
                        tag="due",
                        doc=e["doc"],
                        part=part,
                    )

    together(*[lambda i=i: each(due[i::6]) for i in range(6)])

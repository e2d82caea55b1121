"""The clients. They only act and record. Every verdict is judge.py's.

Each word is written once, so it names its edit. An `op` event says what an edit means to do, a `sel` which edits a revert
selects, a `step` that it is taken back or restored, and each `call` names the op or step that it is an attempt of.
"""

# Its closures are all called within the turn of the loop that makes them.
# ruff: noqa: B023

import itertools
import random
import re
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from multiprocessing.context import ForkContext
from typing import Any

from cluster import PEERS, http
from wire import Json, Record, Socket, now, request

WORD = re.compile(r"[a-wyz]{7}x")
LOOSE = re.compile(r"(?<= )[a-wyz]{7}x(?= )")
NAMES = list(PEERS)
CLAUSES, SPARE_LINES, HOT = 16, 24, 4
PLAYING, FINISHING, STOPPED = range(3)


class World:
    """What all client processes share. The flags only steer traffic, and the judge never sees them."""

    def __init__(self, context: ForkContext, binary: str, key: str, seed: int) -> None:
        self.docs: list[str]
        self.tokens: dict[str, str]
        self.frames: Record
        self.binary, self.key, self.seed, self.docs, self.tokens, self.began = binary, key, seed, [], {}, now()
        self.member, self.sick = context.RawArray("b", len(NAMES)), context.RawArray("b", len(NAMES))
        self.phase = context.RawValue("b", PLAYING)

    def enter(self, number: int, record: Record) -> None:
        self.record, self.counter = record, itertools.count(number, 16)

    def token(self, author: str, kind: str = "person") -> str:
        if author not in self.tokens:
            self.tokens[author] = subprocess.check_output(
                [self.binary, "token", "--key", self.key, "--author", author, "--kind", kind], text=True
            ).strip()
        return self.tokens[author]

    def word(self) -> str:
        n, letters = next(self.counter) * 7_654_327 % (19**4 * 125), ""
        for alphabet in ("bcdfghjklmnprstvwyz", "aeiou") * 3 + ("bcdfghjklmnprstvwyz",):
            n, i = divmod(n, len(alphabet))
            letters += alphabet[i]
        return letters + "x"


def ok(status: int) -> bool:
    return 200 <= status < 300


def code(reply: Json) -> str | None:
    error: dict[str, str] = reply.get("error", {})
    return error.get("code")


def together(*jobs: Callable[[], Any]) -> list[Any]:
    results = [None] * len(jobs)
    threads = [threading.Thread(target=lambda i=i: results.__setitem__(i, jobs[i]())) for i in range(len(jobs))]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    return results


class Client:
    def __init__(self, world: World, author: str, kind: str = "person", laptop: bool = False) -> None:
        self.w, self.author, self.laptop, self.record = world, author, laptop, world.record
        self.token, self.dice = world.token(author, kind), random.Random(f"{world.seed} {author}")
        self.written: list[str] = []
        # The keys that go to two peers at once, and those that one peer has been told to write alone.
        self.shared: set[str | None] = set()
        self.alone: set[str | None] = set()

    def name(self) -> int:
        return next(self.w.counter)

    def playing(self) -> bool:
        return bool(self.w.phase.value == PLAYING)

    def stopped(self) -> bool:
        return bool(self.w.phase.value == STOPPED)

    def pause(self, mean: float) -> None:
        time.sleep(min(self.dice.expovariate(1 / mean), 5 * mean))

    def peer(self, to_sick: float = 0.25) -> str:
        if self.laptop:
            return "lap"
        members = [p for i, p in enumerate(NAMES) if self.w.member[i]]
        sick = [p for p in members if self.w.sick[NAMES.index(p)]]
        return self.dice.choice(sick if sick and self.dice.random() < to_sick else members)

    def doc(self, hot: float = 0.25) -> str:
        """A few documents are always busy. The others each have a few seconds of work, and then lie idle."""
        if self.laptop:
            return self.w.docs[self.dice.randrange(2)]
        if self.dice.random() < hot:
            return self.w.docs[min(int(self.dice.expovariate(0.8)), HOT - 1)]
        return self.w.docs[HOT + (int(now() - self.w.began) + self.dice.randrange(8)) % (len(self.w.docs) - HOT)]

    def call(
        self,
        peer: str,
        path: str,
        body: Json | None = None,
        timeout: float = 3,
        method: str | None = None,
        **notes: Any,
    ) -> tuple[int, Json]:
        if peer == "lap" and path.startswith("/docs/"):
            path += "&stale=true" if "?" in path else "?stale=true"
        t0 = now()
        status, reply = request(
            http(peer), self.token, method or ("GET" if body is None else "POST"), path, body, timeout
        )
        self.record(
            e="call",
            who=self.author,
            peer=peer,
            path=path,
            body=self.record.without_text(body),
            t0=t0,
            t1=now(),
            status=status,
            reply=self.record.without_text(reply),
            **notes,
        )
        if not ok(status):
            time.sleep(0.03)
        return status, reply

    def read(self, doc: str, peer: str, after: str | None = None, at: str | None = None, **notes: Any) -> Json | None:
        query = f"?after={after}&wait_ms=1000" if after else f"?at={at}&wait_ms=1000" if at else ""
        status, reply = self.call(peer, f"/docs/{doc}{query}", tag="past" if at else "read", doc=doc, **notes)
        return reply if status == 200 else None

    def insist(self, attempt: Callable[[], Any], patience: float = 25) -> Any:
        end = now() + patience
        while now() < end and not self.stopped():
            if result := attempt():
                return result

    def write(
        self,
        path: str,
        body: Json,
        peer: str | None = None,
        unsaved: bool = False,
        patience: float = 25,
        after: str | None = None,
        **notes: Any,
    ) -> Json | None:
        """Sends a write to one peer after another until it is saved, or only accepted if `unsaved`. Gives the reply or None."""
        end, key = now() + patience, body.get("key")
        in_doubt, alone, cut_off = key is None or key in self.shared, False, list[str]()
        if self.laptop and notes.get("tag") == "edit":
            # It knows no other peer, and none of its edits may be turned away even once.
            alone, cut_off = True, ["lap"]
            self.alone.add(key)
        while now() < end and not self.stopped():
            peer = cut_off[0] if alone else peer or self.peer()
            query = "?alone=true" if alone else "?resent=true" if cut_off else ""
            if not after or self.read(notes["doc"], peer, after):
                status, reply = self.call(
                    peer,
                    path + query,
                    {**body, "wait_ms": 100 if self.laptop else self.dice.choice([300, 1200])},
                    **notes,
                )
                if ok(status) and (reply.get("saved") or unsaved or self.laptop):
                    return reply
                if 400 <= status < 500 and code(reply) not in ("missing_changes", "rate_limited", "not_found"):
                    return None
                if code(reply) == "cut_off":
                    cut_off.append(peer)
                else:
                    in_doubt |= not 400 <= status < 500 and code(reply) != "catching_up"
                # A shipped client does so once it knows of no other peer that is ready.
                if cut_off and not (in_doubt or alone) and (self.laptop or self.dice.random() < 0.5):
                    alone = True
                    self.alone.add(key)
            peer = None
        return None

    def create(self, kind: str, text: str, **more: Any) -> tuple[str, str] | None:
        name, title = self.name(), f"{kind} batch{int(now()) // 10}z"
        reply = self.write(
            "/docs", {"title": title, "text": text, "key": f"k{name}", **more}, tag="create", create=name, kind=kind
        )
        return (reply["id"], reply["version"]) if reply else None

    def open(self, doc: str) -> str | None:
        reply = self.write(f"/docs/{doc}/runs", {"label": "work", "key": f"k{self.name()}"}, tag="open", doc=doc)
        return reply["run"] if reply else None

    def splice(
        self, text: str, clause: int, insert_only: bool, aim: Sequence[str]
    ) -> tuple[Json, Json | None, Json] | None:
        """One edit of a clause: a splice, the same as a quote, and what it means."""
        start = text.find(f"\n{clause}. ") + 1
        line = text[start : text.find("\n", start)]
        spots = list(LOOSE.finditer(line))
        if not start or not spots:
            return None
        i, roll = (
            self.dice.choice([i for i, s in enumerate(spots) if s.group() in aim] or range(len(spots))),
            self.dice.random(),
        )
        w, at = spots[i].group(), start + spots[i].start()
        words = WORD.findall(line)
        k = words.index(w)
        left, right = words[k - 1] if k else None, words[k + 1] if k + 1 < len(words) else None
        ins = [self.w.word() for _ in range(self.dice.choice([1, 1, 1, 2, 4]))]
        new = " ".join(ins)
        if insert_only or len(spots) < 6 or (roll < 0.3 and len(spots) < 30):
            return (
                {"at": at + 8, "insert": " " + new},
                {"find": w, "replace": f"{w} {new}"},
                {"ins": ins, "dels": [], "left": w, "right": right, "clause": clause},
            )
        meaning = {"ins": ins, "dels": [w], "left": left, "right": right, "clause": clause}
        if roll < 0.55 and len(spots) < 30:
            return {"at": at, "delete": 8, "insert": new}, {"find": w, "replace": new}, meaning
        quote = {"find": f"{left} {w}", "replace": left} if left and text[at - 10 : at] == f" {left} " else None
        return {"at": at - 1, "delete": 9}, quote, {**meaning, "ins": []}

    def plan(
        self,
        doc: str,
        view: Json,
        run: str | None,
        form: str,
        clauses: list[int],
        insert_only: bool = False,
        aim: Sequence[str] = (),
    ) -> tuple[int, Json] | None:
        """Records an op of one place in each clause, and gives its name and its request."""
        text, edits, places = view["text"], [], []
        for clause in clauses:
            made = self.splice(text, clause, insert_only, aim)
            if not made or (form in ("quote", "bare") and not made[1]):
                return None
            s, quote, meaning = made
            text = text[: s["at"]] + s.get("insert", "") + text[s["at"] + s.get("delete", 0) :]
            edit = quote if form in ("quote", "bare") else s
            if form == "clause":
                edit = {"clause": str(clause), "text": re.findall(rf"^{clause}\. .*", text, re.MULTILINE)[0]}
            edits.append(edit)
            places.append(meaning)
        op = self.name()
        body = {"edits": [{"text": text}] if form == "text" else edits, "key": f"k{op}"}
        if form != "bare":
            body["base"] = view["version"]
        if run:
            body["run"] = run
        if run and form != "bare" and self.dice.random() < 0.3:
            del body["key"]
        self.record(
            e="op",
            op=op,
            doc=doc,
            who=self.author,
            run=run,
            form=form,
            keyed="key" in body,
            based="base" in body,
            places=places,
        )
        self.written = self.written[-30:] + [w for p in places for w in p["ins"]]
        return op, body

    def correct(self, doc: str, clause: int, words: list[str], after: str) -> None:
        """Edits at one of someone else's words."""
        if (view := self.read(doc, self.peer(), after)) and (
            planned := self.plan(doc, view, None, "splice", [clause], aim=words)
        ):
            self.edit(doc, *planned, unsaved=True, patience=4)

    def edit(self, doc: str, op: int, body: Json, **more: Any) -> Json | None:
        return self.write(f"/docs/{doc}/edits", body, tag="edit", doc=doc, op=op, **more)

    def step(self, sel: int, n: int, back: bool, path: str, body: Json, doc: str, **more: Any) -> Json | None:
        step = self.name()
        self.record(e="step", step=step, sel=sel, n=n, back=back)
        return self.write(
            f"/docs/{doc}/reverts{path}", {**body, "key": f"k{step}"}, tag="revert", doc=doc, step=step, **more
        )


def make_documents(world: World, count: int) -> None:
    c = Client(world, "clerk")
    for i in range(count):
        clauses = [f"{n}. Part. " + " ".join(world.word() for _ in range(16)) + " end." for n in range(1, CLAUSES + 1)]
        spare = [f"Live {n}: end." for n in range(SPARE_LINES * 2 * (i < HOT))]  # After clause 8, for the live writers
        made = c.create(
            "main",
            "Terms\n\n" + "\n\n".join(clauses[:8] + spare + clauses[8:]) + "\n\nSigned.\n",
            replicas=c.dice.choice([3, 3, 3, 4, 5]),
        )
        if not made:
            raise RuntimeError("the new cluster saved no document")
        world.docs.append(made[0])


def writer(world: World, author: str, kind: str = "person", laptop: bool = False) -> None:
    """Edits in every form, with and without keys, at old bases, to one peer or two at once. Nobody takes these back."""
    runs: dict[str, str | None]
    c, colleague, runs = Client(world, author, kind, laptop), Client(world, author + "colleague"), {}
    while not c.stopped():
        c.pause(0.04 if int(now()) % 7 < 2 else 0.15)
        doc, peer = c.doc(0.7), c.peer()
        view, form = c.read(doc, peer), c.dice.choice(["splice", "splice", "quote", "bare", "bare", "text", "clause"])
        if not view:
            continue
        own_run = form != "bare" and c.dice.random() < 0.7
        if own_run and not runs.get(doc):
            runs[doc] = c.open(doc)
        clauses = c.dice.sample([n for n in range(1, CLAUSES) if n != 8], c.dice.choice([1, 1, 2]))
        if not (planned := c.plan(doc, view, runs[doc] if own_run else None, form, clauses)):
            continue
        op, body = planned
        if c.dice.random() < 0.1:
            c.pause(0.5)
        if not laptop and c.dice.random() < 0.12:
            c.shared.add(body.get("key"))
            reply = together(*[lambda p=p: c.edit(doc, op, body, peer=p, patience=8) for p in (peer, c.peer())])[0]
        else:
            reply = c.edit(
                doc, op, body, peer=peer if c.dice.random() < 0.7 else None, unsaved=c.dice.random() < 0.3, patience=8
            )
        if reply and form == "bare" and c.dice.random() < 0.3:
            colleague.correct(doc, clauses[0], c.written[-4:], reply["version"])
        if (
            reply
            and c.dice.random() < 0.3
            and (view := c.read(doc, c.peer(), reply["version"], shows=op))
            and "key" in body
            and c.dice.random() < 0.3
            and body["key"] not in c.alone
        ):
            c.call(c.peer(), f"/docs/{doc}/edits", {**body, "wait_ms": 300}, tag="edit", doc=doc, op=op)
            if other := c.plan(doc, view, body.get("run"), "splice", clauses[:1], insert_only=True):
                c.call(
                    c.peer(),
                    f"/docs/{doc}/edits",
                    {**other[1], "key": body["key"], "wait_ms": 300},
                    tag="edit",
                    doc=doc,
                    op=other[0],
                    reuses=op,
                )


def write_run(
    c: Client, doc: str, run: str | None, clauses: list[int], count: int, forms: list[str], pace: float = 0.04
) -> list[tuple[int, int, Any]]:
    """Each edit builds on the one before. Gives the (op, clause, change) of every edit that was sent."""
    done, last, shows = [], None, None
    for _ in range(count):
        if not (view := c.insist(lambda: c.read(doc, c.peer(), last, shows=shows))):
            break
        clause = c.dice.choice(clauses)
        if not (planned := c.plan(doc, view, run, c.dice.choice(forms), [clause])):
            continue
        reply = c.edit(doc, *planned)
        done.append((planned[0], clause, reply and reply["change"]))
        if not reply:
            break
        last, shows = reply["version"], planned[0]
        c.pause(pace)
    return done


def reviewer(world: World, author: str, slow: bool = False, laptop: bool = False) -> None:
    """A new agent writes a run, which is taken back whole or in part, also twice at once, undone, and raced against its undo.

    A `slow` run often spans the start of a fault, and its revert goes to a peer that has only a part of it.
    """
    r, lawyer = Client(world, author), Client(world, author + "lawyer")
    on_laptop = Client(world, "ada", laptop=True) if laptop else None
    while r.playing():
        agent = Client(world, f"agent{r.name()}", "agent", laptop)
        doc, clauses = agent.doc(), r.dice.sample([n for n in range(1, CLAUSES) if n != 8], 3)
        if not (run := agent.open(doc)):
            continue
        done = write_run(
            agent,
            doc,
            run,
            clauses,
            r.dice.randint(3, 10),
            ["splice", "splice", "quote", "text", "clause"],
            0.4 if slow else 0.04,
        )
        sure = [d for d in done if d[2]]
        if not sure:
            continue
        if r.dice.random() < 0.6:
            agent.write(f"/docs/{doc}/runs/{run}/close", {"key": f"k{r.name()}"}, tag="close", doc=doc)
        for _ in range(r.dice.choice([0, 0, 1, 3])):
            lawyer.correct(doc, r.dice.choice(sure)[1], agent.written, sure[-1][2])
        c = on_laptop if on_laptop and r.dice.random() < 0.5 else r
        hows = [
            r.dice.choice(["run", "through", "unseen", "author", "clause", "clause", "span"] + ["clause"] * 3 * slow)
        ]
        if hows[0] in ("clause", "span") and r.dice.random() < 0.3 and len({d[1] for d in sure}) > 1 and len(sure) > 2:
            hows.append("run")
        for how in hows:
            chosen, i = done, r.dice.randrange(len(sure))
            body = {
                "run": {"run": run},
                "through": {"run": run, "through": sure[-1][2]},
                "unseen": {"run": run, "include_unseen": True},
                "author": {"author": agent.author},
                "clause": {"run": run, "clause": str(sure[i][1])},
            }.get(how, {})
            if how == "clause":
                chosen = [d for d in done if d[1] == sure[i][1]]
            if how == "span":
                chosen = sure[i : i + r.dice.randint(1, len(sure) - 1 or 1)]
                body = {"first": chosen[0][2], "last": chosen[-1][2]}
            sel = r.name()
            r.record(e="sel", sel=sel, how=how, run=run, ops=[d[0] for d in chosen])

            def revert(n: int) -> Json | None:
                return c.step(
                    sel, n, True, "", body, doc, peer=c.peer(1 if slow else 0.6), unsaved=slow and r.dice.random() < 0.6
                )

            def undo(n: int, of: Json, back: bool = False) -> Json | None:
                return c.step(sel, n, back, f"/{of['revert']}/undo", {}, doc)

            twice = how != "author" and r.dice.random() < 0.3
            replies: list[Any] = together(lambda: revert(0), lambda: revert(0)) if twice else [revert(0)]
            if not all(x and x["revert"] for x in replies):
                break
            roll, first = r.dice.random(), r.dice.choice(replies)
            r.pause(0.1)
            if roll < 0.15 and how != "author":
                together(lambda: undo(1, first), lambda: revert(1))
            elif roll < 0.5:
                undone = together(lambda: undo(1, first), lambda: undo(1, first))[0] if roll < 0.25 else undo(1, first)
                if undone and roll > 0.4:
                    undo(2, undone, back=True)
        r.pause(0.2)


def sweeper(world: World, author: str) -> None:
    """A new agent writes in a few documents, and is swept. Half of the sweeps are undone."""
    r = Client(world, author)
    while r.playing():
        agent, ops = Client(world, f"agent{r.name()}", "agent"), []
        for doc in {agent.doc() for _ in range(3)}:
            run = agent.open(doc) if r.dice.random() < 0.6 else None
            ops += [
                d[0]
                for d in write_run(
                    agent,
                    doc,
                    run,
                    [r.dice.choice([2, 5, 11, 14])],
                    2,
                    ["splice", "quote"] if run else ["splice", "bare"],
                )
            ]
        sel, name = r.name(), None
        r.record(e="sel", sel=sel, how="sweep", run=None, ops=ops)
        for n, back in enumerate([True, False][: r.dice.randint(1, 2)]):
            step = r.name()
            r.record(e="step", step=step, sel=sel, n=n, back=back)

            answer: Json = {}

            def attempt() -> Any:
                nonlocal name
                path, body = (
                    (f"/sweeps/{name}/{'resume' if back else 'undo'}", answer)
                    if name
                    else ("/sweeps", {"author": agent.author, "key": f"k{sel}"})
                )
                status, reply = r.call(r.peer(), path, {**body, "wait_ms": 1500}, timeout=6, tag="sweep", step=step)
                name = name or reply.get("sweep")
                if back and any(d.get("unsure") for d in reply.get("docs", [])):
                    answer["unsure"] = "take"
                whole = ok(status) and reply["complete"] and not any(d["state"] == "failed" for d in reply["docs"])
                if not whole:
                    time.sleep(0.2)
                return whole

            if not r.insist(attempt, 45):
                break
            r.pause(0.2)


def reader(world: World, author: str) -> None:
    c = Client(world, author)
    while not c.stopped():
        c.pause(0.04)
        roll = c.dice.random()
        if roll < 0.1:
            Client.read(c, world.docs[c.dice.randrange(2)], "lap")
        else:
            c.read(c.dice.choice(world.docs) if roll < 0.3 else c.doc(0.5), c.peer(0.4))


def asker(world: World, author: str) -> None:
    """Asks for the status and for lists, and tries tokens that it has revoked."""
    c, revoked = Client(world, author, "admin"), []
    while not c.stopped():
        c.pause(0.1)
        roll = c.dice.random()
        if roll < 0.25:
            c.call(c.peer(), "/cluster", tag="status")
        elif roll < 0.5:
            c.call(c.peer(), f"/docs?limit=1000&q=batch{(int(now()) - 2) // 10}z", tag="list")
        elif roll < 0.55:
            victim = Client(world, f"leaver{c.name()}")
            if victim.read(c.doc(), c.peer(0)) and c.write(
                "/tokens/revoke", {"token": victim.token}, tag="revoke", victim=victim.author
            ):
                revoked.append(victim)
        elif revoked:
            c.dice.choice(revoked[-2:] if roll < 0.9 else revoked).call(
                c.peer(0.6), f"/docs/{c.doc()}?brief=true", tag="revoked"
            )


def prober(world: World, author: str) -> None:
    """Stays with one peer until it has read a document and saved an edit there."""
    c = Client(world, author)
    while c.playing():
        c.pause(0.2)
        doc, peer, t0, taken, saved, planned = c.dice.choice(world.docs), c.peer(0.3), now(), None, None, None
        query, in_doubt = "", False
        while (
            now() < t0 + 9
            and not saved
            and not (taken and world.sick[NAMES.index(peer)])
            and world.member[NAMES.index(peer)]
        ):
            if not planned and (view := c.read(doc, peer)):
                planned = c.plan(doc, view, None, "splice", [CLAUSES], insert_only=True)
            if planned:
                status, reply = c.call(
                    peer,
                    f"/docs/{doc}/edits{query}",
                    {**planned[1], "wait_ms": 1000},
                    tag="edit",
                    doc=doc,
                    op=planned[0],
                )
                taken, saved = taken or (ok(status) and now()), reply.get("saved") and now()
                if status == 409:
                    planned, query, in_doubt = None, "", False
                elif code(reply) == "cut_off" and not in_doubt:
                    query = "?alone=true"
                else:
                    in_doubt |= code(reply) not in ("catching_up", "rate_limited")
        c.record(e="probe", doc=doc, peer=peer, t0=t0, t1=now(), taken=taken or None, saved=saved or None)


def host(world: World, author: str) -> None:
    """Removes a guest and the laptop's owner from a document, and writes a secret on top of the removal."""
    c, guest, ada = Client(world, author), Client(world, author + "guest"), Client(world, "ada", laptop=True)
    while c.playing():
        if not (made := c.create("private", "Private: end.\n", authors=[author, guest.author, "ada"])):
            continue
        doc, version = made
        pinned = (
            c.dice.random() < 0.5
            and ok(ada.call("lap", f"/pins/{doc}", method="PUT", tag="pin", doc=doc)[0])
            and ada.read(doc, "lap", version)
        )
        guest.read(doc, c.peer(0), version, admitted=True)
        if shared := c.write(f"/docs/{doc}/share", {"authors": [author], "key": f"k{c.name()}"}, tag="share", doc=doc):
            secret, late = world.word(), world.word()
            c.record(e="removal", doc=doc, host=author, secret=secret, late=late, t=now())
            body = {"base": shared["version"], "edits": [{"at": 8, "insert": " " + secret}], "key": f"k{c.name()}"}
            c.write(f"/docs/{doc}/edits", body, tag="secret", doc=doc)
            if pinned and c.dice.random() < 0.7:
                time.sleep(2.5)
            if pinned:
                ada.call(
                    "lap",
                    f"/docs/{doc}/edits",
                    {"base": version, "edits": [{"at": 8, "insert": " " + late}], "wait_ms": 100},
                    tag="late",
                    doc=doc,
                )
            for _ in range(8):
                c.pause(0.3)
                guest.read(doc, c.peer(0.5))
                if pinned:
                    ada.read(doc, "lap")
        if pinned:
            ada.call("lap", f"/pins/{doc}", method="DELETE", timeout=0.5, tag="unpin", doc=doc)


class Live:
    """Pipelines edits to a line of its own, with `merge` while any is unanswered, and changes peers with edits on their way."""

    def __init__(self, world: World, author: str, doc: int, first_line: int) -> None:
        self.text: Any
        self.version: Any
        self.socket: Any
        self.n: int
        self.c, self.doc, self.text, self.version = Client(world, author), world.docs[doc], None, None
        for self.number in range(first_line, first_line + SPARE_LINES):
            if self.c.stopped() or not (run := self.c.open(self.doc)):
                continue
            # After giving up on unsaved edits it starts on a new line, since they may still turn up in the old one.
            self.line: list[str]
            self.chain: list[Json]
            self.run, self.line, self.chain, self.progress = run, [], [], now()
            while not self.c.stopped() and (now() < self.progress + 15 or not self.chain):
                self.sent: dict[int, Json]
                self.sent, self.socket = {}, None
                try:
                    self.session(self.c.peer(0.15))
                except OSError:
                    time.sleep(0.05)
                if self.socket:
                    self.socket.s.close()
                for attempt in self.sent.values():
                    self.note(attempt)

    def note(self, attempt: Json) -> None:
        self.c.record(e="call", who=self.c.author, path="live", tag="edit", doc=self.doc, t1=now(), **attempt)

    def send(self, links: list[Json]) -> None:
        messages = []
        for link in links:
            self.n = link["n"] = self.n + 1
            self.sent[self.n] = {
                "op": link["op"],
                "peer": self.peer,
                "body": link["edit"],
                "t0": now(),
                "status": 0,
                "reply": {},
            }
            messages.append({"edit": {"n": self.n, **link["edit"]}})
        if messages:
            self.socket.send(messages)

    def session(self, peer: str) -> None:
        c, self.peer, self.n = self.c, peer, 0
        self.socket = Socket(http(peer), f"/docs/{self.doc}/live")
        self.socket.send([{"hello": {"token": c.token, **({"since": self.version} if self.version else {})}}])
        heard = waiting = now()
        leave, welcomed, resent, due = now() + c.dice.expovariate(1 / 4), False, 0, now()
        while not c.stopped() and now() < leave:
            messages = self.socket.receive(0.01)
            if messages:
                heard = now()
                c.w.frames(
                    who=c.author,
                    peer=peer,
                    t=heard,
                    messages=[{k: c.record.without_text(v) for k, v in m.items()} for m in messages],
                )
            for message in messages:
                ((kind, m),) = message.items()
                if kind in ("welcome", "change"):
                    if m.get("text") is not None:
                        self.text = m["text"]
                    for p in m.get("patches", []):
                        self.text = (
                            self.text[: p["at"]] + p.get("insert", "") + self.text[p["at"] + p.get("delete", 0) :]
                        )
                    self.version = m["version"]
                    if kind == "welcome" or c.dice.random() < 0.01:
                        c.record(
                            e="mirror",
                            doc=self.doc,
                            peer=peer,
                            t=now(),
                            **c.record.without_text({"version": self.version, "text": self.text}),
                        )
                        if kind == "change":
                            c.read(self.doc, peer, at=self.version)
                if kind == "welcome":
                    welcomed = True
                    self.send(self.chain)
                    resent = self.n
                elif kind == "change" and m.get("n") in self.sent:
                    self.sent[m["n"]].update(status=202, reply={"change": m["id"], "saved": False})
                elif kind == "saved":
                    self.progress = waiting = now()
                    for n in [n for n in self.sent if n <= m["n"]]:
                        attempt = self.sent.pop(n)
                        self.note({**attempt, "status": 200, "reply": {**attempt["reply"], "saved": True}})
                    # A `merge` edit cannot open a resend, so keep the chain from the last plain base.
                    starts = [
                        i
                        for i, link in enumerate(self.chain)
                        if link["n"] <= m["n"] + 1 and not link["edit"].get("merge")
                    ]
                    self.chain = [] if not self.sent else self.chain[starts[-1] :] if starts else self.chain
                elif kind in ("error", "elsewhere"):
                    if m.get("n") in self.sent and m["code"] not in ("unavailable", "catching_up"):
                        self.sent[m["n"]].update(status=409, reply={"error": m})
                    raise OSError(kind)
            if not self.sent and welcomed:
                waiting = self.progress = now()
            if now() > waiting + 2:
                return
            unanswered = [n for n, a in self.sent.items() if not a["status"]]
            if not welcomed or now() < due or len(self.chain) > 400 or (unanswered and unanswered[0] <= resent):
                continue
            # A peer that is cut off may lack this client's own saved edits.
            if not unanswered and f"\nLive {self.number}:{''.join(' ' + w for w in self.line)} end." not in self.text:
                continue
            burst = int(now()) % 11 == 0
            due = now() + (0.01 if burst else c.dice.expovariate(1 / 0.08))
            links = [self.link(merge=bool(unanswered) or i > 0) for i in range(c.dice.randint(1, 8 if burst else 3))]
            self.chain += links
            self.send(links)

    def link(self, merge: bool) -> Json:
        c, head = self.c, f"\nLive {self.number}:"
        i, op = c.dice.randint(0, len(self.line)), c.name()
        at = self.text.index(head) + len(head) + 9 * i
        left = self.line[i - 1] if i else None
        if i < len(self.line) and c.dice.random() < len(self.line) / 40:
            splice, ins, dels = {"at": at, "delete": 9}, [], [self.line.pop(i)]
        else:
            ins, dels = [c.w.word()], []
            splice = {"at": at, "insert": " " + ins[0]}
        place = {
            "ins": ins,
            "dels": dels,
            "left": left,
            "right": self.line[i] if i < len(self.line) else None,
            "clause": f"Live {self.number}",
        }
        self.line[i:i] = ins
        c.record(
            e="op",
            op=op,
            doc=self.doc,
            who=c.author,
            run=self.run,
            form="merge" if merge else "live",
            keyed=False,
            based=True,
            places=[place],
        )
        return {
            "op": op,
            "edit": {"run": self.run, "base": self.version, "splices": [splice], **({"merge": True} if merge else {})},
        }

"""Drills of walls, the access log, activity, copies and lanes. See drill.py."""

# Its closures are all called within the turn of the loop that makes them.
# ruff: noqa: B023

import json
import shutil
import signal
import time
from pathlib import Path

from drill import TEXT, Drill
from drills_stale import put_back
from wire import code

from clients import Client, ok


def matter_with_eve(d: Drill) -> tuple[str, str]:
    matter = d.do("m1", "/matters", {"name": d.w.word(), "members": {"eve": "edit", "kim": "view"}})["matter"]
    doc = d.new(matter=matter)
    d.safe()
    return f"/matters/{matter}/walls", doc


def walls(d: Drill) -> None:
    eve, wall = Client(d.w, "eve"), {"author": "eve", "walled": True}

    def gets_in(peer: str, doc: str) -> bool:
        while (status := eve.call(peer, doc, timeout=10)[0]) == -1:
            pass
        return ok(status)

    for how in ("kill", "pause", "old", "empty") * 2:
        path, doc = matter_with_eve(d)
        d.f.keep_copy("m3")
        d.claim("J1", "a member reads", [gets_in(peer, doc) for peer in d.c.members], [True] * 3)
        with d.f.plain("m3", "pause" if how == "pause" else "kill"):
            d.claim("J3", "who has not confirmed", len(d.do("m1", path, wall, d.admin)["unconfirmed"]), 1)
            if how in ("old", "empty"):
                put_back(d, "m3", how)
        d.claim("J2 J3", f"a walled read just after {how}", [gets_in("m3", doc) for _ in range(20)], [False] * 20)
    path, doc = matter_with_eve(d)
    d.claim("J1", "a viewer edits", code(d.edit("m2", doc, "30", "1", Client(d.w, "kim"))), "forbidden")
    copy = "/docs/" + d.do("m2", "/docs", {"title": "Copy", "copy": doc.removeprefix("/docs/")})["id"]
    d.comes("I5", "a copy", lambda: d.text("m1", copy), TEXT)
    d.claim("I5", "a stranger reads it", ok(Client(d.w, "stranger").call("m2", copy)[0]), False)
    d.c.command("backup", "--dir", d.c.dir("m1"), before := f"{d.folder}/before.backup")
    with d.f.cut("isolate", ["m3"]):
        d.do("m1", path, wall, d.admin)
        d.do("m3", path, wall | {"walled": False, "wait_ms": 0}, d.admin)
        d.edit("m3", doc, "30", "90", eve, wait_ms=0)
    d.safe()
    for peer in d.c.members:
        d.comes("J5", "a wall that raced its lifting lets in", lambda: gets_in(peer, doc), False)
        d.comes(
            "J5 A7", "the marks", lambda: [x["why"] for x in d.do(peer, doc + "/places")["check"]], ["unauthorized"]
        )

    def logged() -> bool:
        files = [file for peer in d.c.members for file in Path(d.c.dir(peer)).glob("access-*.jsonl")]
        lines = [json.loads(line) for file in files for line in file.read_text().splitlines()]
        return any((x["author"], x["doc"], x["status"]) == ("eve", doc.removeprefix("/docs/"), 403) for x in lines)

    d.comes("J7", "the refusal in the access log", logged, True)
    d.c.command("backup", "--dir", d.c.dir("m2"), "--records-only", records := f"{d.folder}/records.backup")
    d = Drill(d.c, d.w, d.folder + "-rebuilt", 3)
    with d.f.down(["m1"], "restore"):
        d.c.command("restore", "--dir", d.c.dir("m1"), records, before)
    d.safe()
    got = [ok(Client(d.w, name).call("m2", doc, timeout=10)[0]) for name in ("kim", "eve", "stranger")]
    d.claim("J8", "who reads after a rebuild", got, [True, False, False])


def activity(d: Drill) -> None:
    """A program follows activity while 30 documents get one comment each, with one server's clock right or wrong."""
    for by in (0, -2, -3600, 3600):
        d = Drill(d.c, d.w, f"{d.folder.split('@')[0]}@{by}", 5)
        docs, seen = [d.new() for _ in range(30)], set[str]()
        d.c.ail("m2", clock_s=by)
        d.safe()
        time.sleep(5)
        since = max(x["active_ms"] for x in d.do("m1", "/docs?active_since=0")["docs"])
        for doc in docs + [""] * 4:
            if doc:
                d.do(d.admin.peer(0), doc + "/comments", {"find": "30", "text": "Why?"})
            time.sleep(0.2 if doc else 1)
            listed = d.do("m1", f"/docs?active_since={since}")["docs"]
            seen |= {"/docs/" + x["id"] for x in listed}
            since = max([since] + [x["active_ms"] for x in listed])
        d.claim(
            "I6" + " F8" * bool(by),
            f"of 30 changed documents, never listed with a clock off by {by} s",
            len(set(docs) - seen),
            0,
        )


def pages_across(d: Drill) -> None:
    """Searches and the queue, page by page from any peer, while documents are edited and two clocks are wrong."""
    docs = [d.new(d.admin.peer(0)) for _ in range(24)]
    for by in (0, 3, 7200):
        d.c.ail("m1", clock_s=by)
        d.c.ail("m2", clock_s=-by)
        word = d.w.word()
        for doc in docs:
            d.edit(d.admin.peer(0), doc, "Fees", "Fees " + word, d.agent, label="work", task=word)
        for promise, path, field, name in (("I3", "/search?q=", "docs", "id"), ("I2", "/review?task=", "runs", "doc")):
            for peer in ("m1", "m2", "m3"):
                seen, cursor, whole = set[str](), "", True
                while True:
                    page = d.do(peer, f"{path}{word}&limit=5{cursor}")
                    seen, whole = seen | {"/docs/" + x[name] for x in page[field]}, whole and page["whole"]
                    if not page["next"]:
                        break
                    cursor = "&cursor=" + page["next"]
                    for doc in sorted(set(docs) - seen)[:3]:
                        d.edit(d.admin.peer(0), doc, "Law", "Law " + d.w.word())
                if whole:
                    what = f"documents that {path} skipped on {peer}, with clocks off by {by} s"
                    d.claim(promise + " F8" * bool(by), what, len(set(docs) - seen), 0)


def lanes(d: Drill) -> None:
    want = {d.new(): TEXT for _ in range(30)}

    def alone(promise: str, what: str) -> None:
        d.safe()
        with d.f.down(["m2", "m3"]):
            d.f.power_cut(["m1"])
            d.soon(lambda: bool(d.health("m1")))
            d.claim(promise, what, [doc for doc in want if d.text("m1", doc + "?stale=true") != want[doc]], [])
            reply = d.lee.call("m1", "/docs", {"title": "Lone", "text": TEXT, "wait_ms": 500}, timeout=10)[1]
            d.claim("Z1", "saved on one machine's lanes", bool(reply.get("saved")), False)
        d.safe()

    for cores in (6, 1, 4):
        with d.f.down(["m1"], "restart", signal.SIGTERM):
            d.c.cores["m1"] = cores
        for doc, text in want.items():
            d.do("m2", doc + "/edits", {"edits": [{"find": "Fees", "replace": (new := "Fees " + d.w.word())}]})
            want[doc] = text.replace("Fees", new)
        d.comes(
            "Z2", "`cores`", lambda: [p["cores"] for p in d.status().get("peers", []) if p["peer"] == "m1"], [cores], 40
        )
        alone("Z2", f"documents that differ with {cores} cores")
    with d.f.down(["m1"], "lane"):
        lane = max(Path(d.c.dir("m1"), "lanes").iterdir(), key=lambda it: it.stat().st_ctime * (it.name in "123"))
        shutil.rmtree(lane)
        codes = [
            d.c.command(name, "--dir", d.c.dir("m1"), *more)
            for name, *more in (["verify"], ["backup", f"{d.folder}/b"])
        ]
        d.claim("Z4", "verify and backup without a lane's folder", codes, [1, 1])
    alone("Z3", "documents that differ after a lane's folder was lost")


# Each with the size of its cluster
DRILLS = {walls: 3, activity: 3, pages_across: 5, lanes: 3}

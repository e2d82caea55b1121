"""A story of matters.py's kind for the queue, search, activity, copies and the trash. They need format level 3."""

import time
from typing import TYPE_CHECKING, Any

from wire import Json, code

from clients import ok

if TYPE_CHECKING:
    from matters import Matter


def has(m: "Matter", promises: str, what: str, path: str, field: str, name: str) -> None:
    """Asks a few peers at once after a save, sick ones above all. A list that is `whole` must have the entry."""
    for _ in range(3):
        status, reply = m.me.call(peer := m.me.peer(0.4), path, timeout=4, tag="across", doc=m.doc)
        if ok(status) and (reply["whole"] or not reply["unreachable"]) and not reply["next"]:
            m.claim(promises, f"{what} on {peer}", any(name in (x.get("id"), x.get("run")) for x in reply[field]), True)
        time.sleep(m.dice.choice([0, 0.3, 1.5]))


def loses(m: "Matter", promises: str, what: str, path: str, field: str) -> None:
    """A replica that trails may still offer it, so this waits for a whole list without it."""

    def attempt() -> Any:
        time.sleep(0.3)
        status, reply = m.me.call(m.me.peer(0), path, timeout=4, tag="across", doc=m.doc)
        if ok(status) and reply["whole"]:
            seen.append(len(reply[field]))
        return seen[-1:] == [0] or len(seen) > 40

    seen: list[int] = []
    if m.me.insist(attempt, 40):
        m.claim(promises, what, seen[-1], 0)


def finding(m: "Matter") -> None:
    m.begin()
    first, word, task, new = m.text, m.word(1, 0), m.w.word(), m.w.word()
    has(m, "I3", "a search for a new document", f"/search?q={word}+{m.word(1, 1)}", "docs", str(m.doc))
    call: Json = {"label": "labelq", "task": task, "edits": [{"find": "Part", "replace": new, "all": True}]}
    preview = m.get("/edits", call | {"dry_run": True}, m.agent)
    reply = m.put("one_call", "/edits", call, m.agent)
    m.claim("I1", "the matches", [len(preview["hunks"]), reply["matches"]], [12, 12])
    has(m, "I3", "a search for a saved word", f"/search?q={new}", "docs", str(m.doc))
    has(m, "I2", "the queue", f"/review?task={task}", "runs", reply["run"])
    m.reads("I1", "after an edit in one call", first.replace("Part", new))
    runs = m.get(f"/runs?author={m.agent.author}")["runs"]
    m.claim("I1", "its runs", [[r["run"], r["open"]] for r in runs], [[reply["run"], False]])
    if m.dice.random() < 0.5:
        m.put("accept", f"/runs/{reply['run']}/accept", {"previewed": m.get()["version"]})
    else:
        m.put("revert", "/reverts", {"run": reply["run"]})
        edits = [{"find": f"Part. {word}", "replace": f"{new}. {word}"}]
        again = m.get("/edits", call | {"edits": edits}, m.agent, True)
        m.claim("I4", "a task repeats what was taken back", code(again), "taken_back")
        m.reads("I4 R1", "after that", first)
        loses(m, "I3", "documents with a reverted word", f"/search?q={new}", "docs")
    loses(m, "I2", "decided runs in the queue", f"/review?task={task}", "runs")
    m.put("trash", "/trash", {"trashed": True})
    late = m.get("/edits", {"edits": [{"find": m.word(2), "replace": "late"}]}, refusal=True)
    m.claim("J6", "an edit in the trash", code(late), "trashed")
    loses(m, "J6", "a search for what is in the trash", f"/search?q={m.word(2)}", "docs")
    m.put("trash", "/trash", {"trashed": False})
    has(m, "J6 I3", "a search for what has left the trash", f"/search?q={m.word(2)}", "docs", str(m.doc))

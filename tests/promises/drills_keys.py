"""Drills of the keyed writes that the holders must agree on, which reverts no longer are, and of a full peer. See drill.py."""

import time

from cluster import http
from drill import TEXT, Drill
from wire import Json, Socket, code, now, request

from clients import WORD, Client, together


def agreed_writes(d: Drill, doc: str) -> dict[str, Json]:
    edit = d.edit("m1", doc, "30", "90", d.agent)
    writes: dict[str, Json] = {
        "/edits": {"edits": [{"find": "days", "replace": "working days"}]},
        "/comments": {"find": "English", "text": "Why?"},
        "/versions": {"name": "draft"},
        "/rename": {"title": "Final"},
        f"/runs/{edit['run']}/accept": {"previewed": edit["version"]},
    }
    return {doc + path: body | {"key": path} for path, body in writes.items()}


def all_are_saved(d: Drill, what: str, writes: list[dict[str, Json]]) -> None:
    def send(some: dict[str, Json]) -> None:
        for path, body in some.items():
            for query in ("", "?resent=true"):
                if (reply := d.lee.call("m1", path + query, body, timeout=15)[1]).get("saved"):
                    break
            d.claim("T9", f"{body['key']} {what}", reply.get("saved") or code(reply), True)

    together(*[lambda it=it: send(it) for it in writes])


def agreement_without_one(d: Drill) -> None:
    for kind in ("kill", "pause", "isolate"):
        writes = [agreed_writes(d, d.new(replicas=n)) for n in (3, 3, 3, 4, 5)]
        d.safe()
        with d.f.plain("m2", kind):
            all_are_saved(d, f"after one {kind}", writes)
        d.safe()


def agreement_on_a_slow_disk(d: Drill) -> None:
    writes = [agreed_writes(d, d.new())]
    d.safe()
    d.c.ail("m2", sync_ms=600)
    with d.f.down(["m3"]):
        all_are_saved(d, "with one holder dead and one slow", writes)


def agreement_after_a_new_disk(d: Drill) -> None:
    docs = [d.new() for _ in range(12)]
    writes = [agreed_writes(d, doc) for doc in docs]
    d.safe()

    def copied() -> bool:
        return all(sum(r["in_touch"] for r in d.do("m2", doc)["replicas"]) == 3 for doc in docs)

    with d.f.down(["m4"], "past_grace"):
        time.sleep(3)
        d.comes("F7", "three copies without the dead machine", copied, True, 30)
        time.sleep(2)
        with d.f.down(["m2"], "empty"):
            d.c.wipe("m2")
        d.soon(copied)
        time.sleep(2)
        all_are_saved(d, "with one machine dead, after another's refill", writes)


def keys_in_a_cut(d: Drill) -> None:
    writes = agreed_writes(d, doc := d.new())
    run = d.edit("m1", doc, "post", "hand", Client(d.w, "other", "agent"))["run"]
    d.safe()
    with d.f.cut("isolate", ["m1"]):
        d.soon(lambda: d.health("m1"), "cut_off")
        for path, body in writes.items():
            answers = [d.lee.call("m1", path + it, body | {"wait_ms": 0}, timeout=15) for it in ("", "?alone=true")]
            d.claim("T6", f"{body['key']}, and then alone", [code(answers[0][1]), answers[1][0]], ["cut_off", 202])
        status = d.lee.call("m1", doc + "/reverts", {"run": run, "key": "back", "wait_ms": 0})[0]
        d.claim("T6", "a revert", status, 202)
    d.comes("T1", "the text after the heal", lambda: d.text("m2", doc), TEXT.replace("30", "90 working"))


def full_peer(d: Drill) -> None:
    """Many agents flood a peer, while one more streams on a live socket as fast as it can."""
    large, doc = d.new(text="".join(f"Line {n} ends.\n" for n in range(20_000))), d.new()
    agents = [Client(d.w, f"flood{n}", "agent") for n in range(40)]
    base, end, refused = d.do("m1", large + "?brief=true")["version"], now() + 8, list[str]()

    def flood(agent: Client) -> None:
        while now() < end:
            edits = [{"at": 0, "insert": (word := d.w.word()) + " "}]
            edits += [{"at": 50 * n, "insert": "0"} for n in range(1, 900)]
            status, reply = request(
                http("m1"), agent.token, "POST", large + "/edits", {"base": base, "edits": edits}, 60
            )
            if status == 429:
                refused.append(word)
                d.claim("X4", "a refusal names a wait", reply["error"].get("retry_after_ms", 0) > 0, True)
                time.sleep(0.1)

    def stream(count: int = 3000) -> None:
        run, heard = d.do("m1", doc + "/runs", {}, d.agent), list[Json]()
        socket = Socket(http("m1"), doc + "/live")
        socket.send([{"hello": {"token": d.agent.token}}])
        time.sleep(1)
        for n in range(1, count + 1):
            first = {"run": run["run"], "base": run["version"]} if n == 1 else {}
            socket.send([{"edit": {"n": n, "splices": [{"at": n - 1, "insert": "Z "[n % 2]}], **first}}])

        def saved() -> int:
            while more := socket.receive(0.02):
                heard.extend(more)
            return max([int(m["saved"]["n"]) for m in heard if "saved" in m], default=0)

        d.comes("X6", "edits saved of a burst on a socket", saved, count, 60)
        d.claim("X6", "refusals on that socket", [m for m in heard if "error" in m][:3], [])
        socket.s.close()

    together(stream, *[lambda it=it: flood(it) for it in agents * 4])
    d.safe()
    if refused:
        shown = WORD.findall(d.do("m1", large)["text"])
        d.claim("X4", "refused words that show", sorted(set(refused) & set(shown)), [])


# Each with the size of its cluster
DRILLS = {
    agreement_without_one: 5,
    agreement_on_a_slow_disk: 3,
    agreement_after_a_new_disk: 4,
    keys_in_a_cut: 3,
    full_peer: 3,
}

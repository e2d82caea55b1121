"""Matters and walls under load: a client that shuts people out and then tries their tokens, and the verdicts on that."""

import json
import time
from typing import TYPE_CHECKING, Any

from wire import Json

from clients import Client, World, ok

if TYPE_CHECKING:
    from judge import Judge

PROMISES = {"wall": "J2", "remove": "J1", "disable": "J4"}


def pry(c: Client, doc: str, word: str, matter: str, member: bool) -> None:
    path, body = c.dice.choice(
        [
            (f"/docs/{doc}", None),
            (f"/docs/{doc}/search?q={word}", None),
            (f"/docs/{doc}/changes?since=original", None),
            (f"/docs?q={word}", None),
            (f"/search?q={word}", None),
            (f"/review?task={word}", None),
            (f"/matters/{matter}", None),
            (f"/docs/{doc}/exports", Json()),
        ]
    )
    c.call(c.peer(0.6), path, body, tag="pry", doc=doc, word=word, member=member)


def keeper(world: World, author: str) -> None:
    c, admin, stranger = Client(world, author), Client(world, author + "admin", "admin"), Client(world, "stranger")

    def write(who: Client, path: str, body: Json, tag: str = "firm", **notes: Any) -> Json | None:
        return who.write(path, body | {"key": f"k{c.name()}"}, tag=tag, **notes)

    while c.playing():
        time.sleep(0.2)
        if world.upgrading.value:
            continue
        eve, word, how = Client(world, f"eve{c.name()}"), world.word(), c.dice.choice(list(PROMISES))
        if not (made := write(c, "/matters", {"name": word, "members": {eve.author: "edit"}})):
            continue
        matter, body = made["matter"], {"title": word, "text": f"Private {word} end.\n", "matter": made["matter"]}
        if not (created := write(c, "/docs", body)) or not (token := write(eve, "/tokens", {"name": "bot"})):
            continue
        doc, agent = created["id"], Client(world, eve.author)
        agent.token, edits = token["token"], [{"find": "end", "replace": f"{word} end"}]
        write(agent, f"/docs/{doc}/edits", {"label": "work", "task": word, "edits": edits})
        for who in (eve, agent, stranger):
            pry(who, doc, word, matter, member=who is not stranger)
        ways: dict[str, tuple[Client, str, Json]] = {
            "wall": (admin, f"/matters/{matter}/walls", {"author": eve.author.upper(), "walled": True}),
            "remove": (c, f"/matters/{matter}/members", {"members": {eve.author: None}}),
            "disable": (admin, f"/users/{eve.author}/disable", {"disabled": True}),
        }
        if write(*ways[how], tag="shut", doc=doc, how=how):
            for _ in range(24):
                c.pause(0.25)
                pry(who := c.dice.choice([eve, eve, agent, stranger]), doc, word, matter, member=who is not stranger)


def judge(j: "Judge") -> None:
    shut = {c["doc"]: c for c in j.tagged["shut"] if c["reply"].get("saved")}
    for c in j.tagged["pry"]:
        if c["status"] <= 0:
            continue
        sees = ok(c["status"]) and any(x in json.dumps(c["reply"]) for x in (c["word"], c["doc"], "docx"))
        s = shut.get(c["doc"])
        if not c["member"]:
            j.check("J1", not sees, f"{j.said(c)}: someone who was never a member got in", c["doc"])
        elif not s or c["t0"] < s["t1"]:
            j.notes["looks of members that showed their matter"] += sees
        else:
            joins = [f for f in j.of["fault"] if f["kind"] == "join"]
            confirmed = not s["reply"]["unconfirmed"] and not j.during(s["t0"], c["t1"], j.disks + joins)
            calm = s["t1"] < (bound := j.before(c["t0"], 5)) and not j.during(bound, c["t1"])
            # One machine's fault, and no cut: it must ask the others before it answers.
            faults = j.during(s["t0"] - 5, c["t1"])
            asks = len({m for f in faults for m in f["machines"]}) == 1 and not any("others" in f for f in faults)
            asks = asks and j.quiet(c["t0"] - 3, c["t1"]) > c["t1"] - c["t0"] + 2
            if confirmed or calm or asks:
                for promise in [PROMISES[s["how"]]] + ["J3"] * asks:
                    what = f"{j.said(c)}: {c['who']} got in after a {s['how']} at {j.at(s['t1'])}, {s['reply']}"
                    j.check(promise, not sees, what, c["doc"])
            else:
                j.notes["looks that got in while a server may not have heard"] += sees

"""A keyed take-back of an author is repeated, without `resent`, on the other side of a cut. Both sides can save, or neither
can. The repeat also takes the work that the author has begun there since the first try."""

import subprocess
from typing import Any

from _cluster import Peer, cluster, cut, heal, settle, text
from _peers import R, call, new, ok, token, until, wait_for
from _user import Cases, quote

TEXT, BODY = "Pay in 30 days.\nThe law is English.\nNotice goes by post.\n", {"author": "max", "key": "k"}
SWISS, P, laptop, cases = TEXT.replace("English", "Swiss"), cluster(5), Peer("lap", "ada"), Cases()
ADA, MAX, LEE = laptop.token, token("max"), token("lee")


def edit(peer: Peer, who: str, doc: str, old: str, words: str) -> None:
    run = ok(peer, who, doc + "/runs", {"wait_ms": 0})["run"]
    ok(peer, who, doc + "/edits", {"run": run, "edits": [quote(old, words)], "wait_ms": 0})


def prepare() -> str:
    doc: str = new(P[0], ADA, TEXT, replicas=5)[0]
    edit(P[0], MAX, doc, "30", "60")
    return doc


def take_back(peer: Peer, doc: str, status: int, **more: str) -> Any:
    """In the first moments of a cut it gets 409."""
    body = {**BODY, **more, "wait_ms": 300}
    return wait_for(lambda: (it := call(peer, ADA, doc + "/reverts", body))[0] == status and it, 60, f"no {status}")[1]


def twice(first: Peer, second: Peer, doc: str, status: int, **more: str) -> list[str]:
    receipt = take_back(first, doc, status, **more)
    edit(second, MAX, doc, "English", "Swiss")
    return [receipt["revert"], take_back(second, doc, status, **more)["revert"]]


def expect(name: str, doc: str, wanted: str) -> None:
    settle(P)
    until(lambda: all(text(peer, doc) == wanted for peer in P), 10)
    texts = {text(peer, doc) for peer in P}
    cases.check(name, texts, texts == {wanted})


plain, older, other_name, chosen, unsaved, pinned = (prepare() for _ in range(6))
laptop.join = P
laptop.start()
pin = [R, "pin", pinned[6:], "--url", laptop["url"], "--token", ADA]
wait_for(lambda: subprocess.run(pin, capture_output=True, check=False).returncode == 0, 30, "no pin")
settle(P)

cut([P[4], laptop], P[:4])
twice(laptop, P[0], pinned, 200)
heal()
settle(P)
cut(P[:3], P[3:])
for doc in older, other_name, chosen:
    edit(P[3], MAX, doc, "post", "a signed and dated letter")
edit(P[3], LEE, chosen, "signed", "sealed")
names = {doc: twice(P[0], P[3], doc, 200) for doc in (plain, older, other_name)}
twice(P[0], P[3], chosen, 200, contested="keep")
cut(P[4:], P[:4])
twice(P[3], P[4], unsaved, 202)
heal()

expect("both sides can save", plain, SWISS)
expect("an older run that only the repeat held", older, SWISS)
expect("the repeat's choice about that run", chosen, SWISS.replace("post", "a sealed and dated letter"))
expect("neither side can save", unsaved, SWISS)
expect("a server and a laptop have saved the first", pinned, SWISS)
given = {ok(peer, ADA, older + "/reverts", BODY)["revert"] for peer in P}
cases.check("every peer gives the first receipt", given, given == {names[older][0]})
for doc, name in (older, names[older][0]), (other_name, names[other_name][1]):
    undo = ok(P[4], ADA, f"{doc}/reverts/{name}/undo", {})["revert"]
    expect("an undo", doc, SWISS.replace("30", "60").replace("post", "a signed and dated letter"))
    ok(P[4], ADA, f"{doc}/reverts/{undo}/undo", {})
    expect("its redo", doc, SWISS)
cases.end()

"""One key has written its words twice. Deleting either copy, reverting the run and undoing that must each give the right text."""

from _cluster import cluster, cut, heal, settle, text
from _keys import is_once_or_marked
from _peers import give_up, new, ok, token, until
from _user import Cases, quote

ADA, BOT = token("ada"), token("bot", "agent")
a, b, c = P = cluster()
cases, FEE = Cases(), " A fee of $500 is due."


def begin():
    doc, _ = new(a, ADA, "Pay in 30 days.\nThe law of Ohio applies.\n")
    return doc, ok(a, BOT, doc + "/runs", {})


def expect(name, doc, copies):
    wanted = f"Pay in 30 days.{FEE * copies}\nThe law of Utah applies.\n"
    until(lambda: all(text(peer, doc) == wanted for peer in P), 10)
    texts = {text(peer, doc) for peer in P}
    cases.check(name, texts, texts == {wanted})


stories = {"the first": (begin(), str.index), "the second": (begin(), str.rindex), "neither": (begin(), None)}
settle(P)
cut([a], [b, c])
for (doc, run), _ in stories.values():
    edit = {"edits": [quote("days.", "days." + FEE)], "key": "fee", "run": run["run"], "wait_ms": 0}
    ok(a, BOT, doc + "/edits", {**edit, "base": run["version"]})
    base = ok(b, ADA, doc + "/edits", {"edits": [quote("Ohio", "Utah")]})["version"]
    ok(b, BOT, doc + "/edits", {**edit, "base": base})
heal()
settle(P)
for name, ((doc, run), find) in stories.items():
    now = ok(c, ADA, doc)
    now["text"].count(FEE) == 2 or give_up("the key was not doubled")
    if find:
        ok(
            c,
            ADA,
            doc + "/edits",
            {"base": now["version"], "edits": [{"at": find(now["text"], FEE), "delete": len(FEE)}]},
        )
    left = 1 if find else 2
    expect(f"{name} copy is deleted", doc, left)
    marks = ok(c, ADA, doc + "/places")["check"]
    cases.check("only two copies are marked", marks, is_once_or_marked(P, doc, "$500"))
    revert = ok(b, ADA, doc + "/reverts", {"run": run["run"]})["revert"]
    expect("the run is reverted", doc, 0)
    ok(a, ADA, f"{doc}/reverts/{revert}/undo", {})
    expect("that is undone", doc, left)
cases.end()

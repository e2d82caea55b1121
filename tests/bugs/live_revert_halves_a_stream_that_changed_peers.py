"""A previewed revert of a passage leaves what the agent has streamed on, if the agent went to another peer in a cut.

The reviewer's peer takes itself for the agent's, so it asks nobody.
"""

from _cluster import cluster, cut, heal, settle, text
from _peers import call, new, ok, token, until
from _user import Cases

peers = a, b, c = cluster(3)
ada, bot, cases = token("ada"), token("bot", "agent"), Cases()
TEXT = "The law is English.\nThe Buyer shall pay within 30 days.\n"
AT = TEXT.index("30")
REST = [{"at": AT + 4, "insert": "ty"}, {"at": AT + 6, "insert": " working"}]
ELSEWHERE = [{"at": TEXT.index("English"), "delete": 7, "insert": "Swiss"}]
STORIES = {"the rest": REST, "the rest and another line": REST + ELSEWHERE, "another line": ELSEWHERE, "undone": REST}


def stream(peer, doc, after, splice):
    return ok(
        peer, bot, doc + "/edits", {"run": after["run"], "base": after["version"], "edits": [splice], "wait_ms": 0}
    )


def begin(peer):
    doc, _ = new(a, ada, TEXT)
    return doc, stream(peer, doc, ok(peer, bot, doc + "/runs", {}), {"at": AT, "delete": 2, "insert": "nine"})


def previewed(doc, run):
    body = {"run": run, "passages": [it["id"] for it in ok(b, ada, f"{doc}/runs/{run}/passages")["passages"]]}
    return {**body, "previewed": ok(b, ada, doc + "/reverts", {**body, "dry_run": True})["version"], "key": "k"}


def undo(doc, step):
    return ok(b, ada, f"{doc}/reverts/{step}/undo", {})["revert"]


def expect(name, doc, wanted):
    until(lambda: all(text(peer, doc) == wanted for peer in peers), 10)
    settle(peers)
    texts = {text(peer, doc) for peer in peers}
    cases.check(name, texts, texts == {wanted})


begun, reverts = {name: begin(b) for name in STORIES}, {}
control, first = begin(a)
settle(peers)
cut([a], [b, c])
for name, (doc, last) in begun.items():
    for splice in STORIES[name]:
        last = stream(a, doc, last, splice)
    reverts[name] = ok(b, ada, doc + "/reverts", previewed(doc, last["run"]))["revert"]
stream(a, control, first, REST[0])
status, _ = call(b, ada, control + "/reverts", previewed(control, first["run"]))
undo(begun["undone"][0], reverts.pop("undone"))
doc, last = begun["the rest"]
ok(b, bot, f"{doc}/runs/{last['run']}/close", {})
heal()
settle(peers)
expect("with the agent on the other peer all along", control, TEXT if status < 300 else TEXT.replace("30", "ninety"))
expect("undone before the heal", begun["undone"][0], TEXT.replace("30", "ninety working"))
for name, revert in reverts.items():
    doc, reverted = begun[name][0], TEXT.replace("English", "Swiss" if "line" in name else "English")
    expect(name, doc, reverted)
    step = undo(doc, revert)
    expect(name + ", undone", doc, reverted.replace("30", "ninety working" if "rest" in name else "nine"))
    undo(doc, step)
    expect(name + ", redone", doc, reverted)
cases.end()

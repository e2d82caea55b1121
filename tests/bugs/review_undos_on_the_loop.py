"""An undo, a Ctrl-Z and the revert of an author who has made reverts work out their repairs on the event loop."""

# needs: release

from _live import Live
from _peers import new, ok, token, up, verdict
from _probes import Watch

p = up()[0]
ada, ann, cy = token("ada"), token("ann"), token("cy")
LINE, LINES = "The fees are due now and then.\n", 3_000


def change(who, doc, at, delete, insert):
    """The same splice in each line."""
    now = ok(p, who, doc)
    size = len(now["text"]) // LINES
    edits = [{"at": at + size * n, "delete": delete, "insert": insert} for n in reversed(range(LINES))]
    return ok(p, who, doc + "/edits", {"base": now["version"], "edits": edits, "wait_ms": 60_000})


def tangled(is_undone):
    """Ann has parted a word in each line, and others have changed a half. In between, Cy may have undone a revert of that."""
    doc, _ = new(p, ada, LINE * LINES)
    for turn, letter in enumerate("bcdfghjklmnpqrstvwxz"):
        change(token(f"typist{turn}"), doc, 9 + turn % 3, 1, letter)
    edit, undo = change(ann, doc, 6, 0, " "), None
    if is_undone:
        revert = ok(p, ada, doc + "/reverts", {"run": edit["run"]})["revert"]
        undo = ok(p, cy, f"{doc}/reverts/{revert}/undo", {})["revert"]
    for letter in "kz":
        change(token(letter), doc, 7, 1, letter)
    return doc, edit, undo


def live_undo(doc, edit):
    live = Live(p, doc, ann, 60)
    span = {"first": edit["change"], "last": edit["change"]}
    live.send({"undo": {"n": 1, "run": edit["run"], "base": live.get("welcome")["version"], **span}})
    while live.get("change").get("n") != 1:
        pass


WAYS = {
    "revert": (
        False,
        lambda doc, edit, _: ok(p, ada, doc + "/reverts", {"first": edit["change"], "last": edit["change"]}),
    ),
    "undo": (True, lambda doc, _, undo: ok(p, ada, f"{doc}/reverts/{undo}/undo", {})),
    "author": (True, lambda doc, *_: ok(p, ada, doc + "/reverts", {"author": "cy"})),
    "Ctrl-Z": (
        False,
        lambda doc, edit, _: ok(p, ann, doc + "/edits/undo", {"first": edit["change"], "last": edit["change"]}),
    ),
    "live Ctrl-Z": (False, lambda doc, edit, _: live_undo(doc, edit)),
}
work = {}
for name, (is_undone, act) in WAYS.items():
    made = tangled(is_undone)
    with Watch(p) as watch:
        act(*made)
    work[name] = watch.work
    print(f"{name}: {watch.work:.2f} s of work on the loop")
verdict(max(work.values()) > 3 * work["revert"] + 0.15)

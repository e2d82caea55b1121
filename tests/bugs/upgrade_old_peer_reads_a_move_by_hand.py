"""An upgraded peer restates a cut, Backspace, Enter and paste as one move. One of the last release must read and revert it alike.

So it must the line end that a server keeps while a revert stands.
"""
# needs: last

import signal

from _cluster import cluster, settle, text
from _peers import LAST, new, ok, token, until, verdict

ADA, KIM = token("ada"), token("kim")
upgraded, _, old = P = cluster()
old.stop(signal.SIGTERM)
old.binary = LAST
old.start()
settle(P)


def comes_to(wanted: str) -> None:
    if not until(lambda: {text(peer, doc) for peer in P} == {wanted}, 30):
        print([text(peer, doc) for peer in P], "is not", repr(wanted))
        verdict(True)


def edit(who: str, at: int, delete: int, insert: str) -> dict:
    body = {"base": ok(upgraded, who, doc)["version"], "edits": [{"at": at, "delete": delete, "insert": insert}]}
    return ok(upgraded, who, doc + "/edits", body)


doc, _ = new(upgraded, ADA, "A.\nTax is extra. Duty too.\nB.\nC.\n")
cut = edit(KIM, 16, 10, "")["run"]
steps = [edit(ADA, *it) for it in [(3, 13, ""), (2, 1, ""), (5, 0, "\n"), (6, 0, "Tax is extra.")]]
comes_to("A.\nB.\nTax is extra.\nC.\n")
for step in steps:
    if len({ok(peer, ADA, f"{doc}?at={step['version']}")["text"] for peer in P}) > 1:
        verdict(True)
ok(old, ADA, doc + "/reverts", {"run": cut})
comes_to("A.\nB.\nTax is extra. Duty too.\nC.\n")
ok(old, KIM, doc + "/reverts", {"run": steps[-1]["run"]})
comes_to("A.\nTax is extra. Duty too.\nB.\nC.\n")

doc, _ = new(upgraded, ADA, "A.\nB.\n")
added = edit(KIM, 3, 0, "New.\n")
revert = ok(upgraded, ADA, doc + "/reverts", {"run": added["run"]})["revert"]
ok(upgraded, ADA, doc + "/edits", {"base": added["version"], "edits": [{"at": 2, "delete": 1, "insert": " "}]})
comes_to("A.\nB.\n")
ok(old, ADA, f"{doc}/reverts/{revert}/undo", {})
comes_to("A. New.\nB.\n")
verdict(False)

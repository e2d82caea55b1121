"""The space that `original` writes between two sentences stays when the second is reverted later."""

from _peers import new, ok, token, up, verdict

peer = up(1)[0]
ada, kim, lee = token("ada"), token("kim"), token("lee")
doc, _ = new(peer, ada, "Pending. Tail stays.\n")


def text():
    return ok(peer, ada, doc)["text"]


def edit(who, run, find, replace):
    ok(peer, who, doc + "/edits", {"run": run, "edits": [{"find": find, "replace": replace}]})


run, digit = (ok(peer, who, doc + "/runs", {})["run"] for who in (lee, kim))
edit(lee, run, "Pending.", "Pursuant. Prompt 509.")
edit(kim, digit, "509", "5090")
edit(lee, run, "Pursuant. Prompt 5090.", "Annual present.")
ok(peer, ada, doc + "/reverts", {"run": digit, "contested": "original"})
if text() != "Prompt 509. Annual present. Tail stays.\n":
    raise SystemExit(2)
ok(peer, ada, doc + "/reverts", {"run": run, "contested": "keep"})
print(repr(text()))
verdict("  " in text())

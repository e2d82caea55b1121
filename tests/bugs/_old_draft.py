"""A reverted draft, and eight later reverts elsewhere in its document. With `--control` there are seven."""

import sys

from _peers import new, ok, token, up

peer, ada, lee, bot, other = up()[0], token("ada"), token("lee"), token("bot", "agent"), token("other", "agent")


def write(who: str, doc: str, find: str, replace: str) -> str:
    """One edit in a run of its own."""
    run = str(ok(peer, who, doc + "/edits", {"edits": [{"find": find, "replace": replace}]})["run"])
    ok(peer, who, f"{doc}/runs/{run}/close", {})
    return run


def revert(doc: str, run: str) -> str:
    return str(ok(peer, ada, doc + "/reverts", {"run": run})["revert"])


def undo(doc: str, step: str) -> None:
    ok(peer, ada, f"{doc}/reverts/{step}/undo", {})


def old_draft(line: str, find: str, replace: str) -> tuple[str, str]:
    """Gives the document, and the draft's revert."""
    doc, _ = new(peer, ada, line + "\nSchedule.\n" + "".join(f"Item a{i} is blue.\n" for i in range(8)))
    step = revert(doc, write(bot, doc, find, replace))
    for i in range(7 if "--control" in sys.argv else 8):
        write(other, doc, f"a{i}", f"b{i}")
    ok(peer, ada, doc + "/reverts", {"author": "other"})
    return doc, step


def first_line(doc: str) -> str:
    line = str(ok(peer, ada, doc)["text"]).split("\n")[0]
    print(repr(line), "with", len(ok(peer, ada, doc + "/places")["places"]), "places")
    return line

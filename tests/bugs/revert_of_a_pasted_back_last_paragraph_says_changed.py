"""Lee cuts the last paragraph and pastes it back. The revert of that says `changed: true`, and the text is the same.
In the control the paragraph is not the last."""

# open: fixes3-10

from _known import cluster, give_up, text
from _peers import new, ok, token, verdict

ADA, BOT, LEE = token("ada"), token("bot", "agent"), token("lee")
a = cluster()[0]


def edit(doc, who, at, delete, insert=""):
    edits = [{"at": at, "delete": delete, "insert": insert}]
    return ok(a, who, doc + "/edits", {"base": ok(a, who, doc)["version"], "edits": edits})["run"]


def move_by_hand(doc, words, after, gap):
    """Cut, Backspace, Enter and paste."""
    at = text(a, doc).index(words)
    edit(doc, LEE, at, len(words))
    edit(doc, LEE, at - len(gap), len(gap))
    at = text(a, doc).index(after) + len(after)
    edit(doc, LEE, at, 0, gap)
    return edit(doc, LEE, at + len(gap), 0, words)


def story(rest):
    doc = new(a, ADA, f"Seller ships goods.\n\nBuyer pays the tax.\n\nBoth keep records.\n{rest}")[0]
    run = move_by_hand(doc, "Both keep records.", "tax.", "\n\n")
    before, reply = text(a, doc), ok(a, ADA, doc + "/reverts", {"run": run})
    print(reply["changed"], before != text(a, doc), reply.get("hunks"), reply.get("moved"))
    return reply["changed"] != (before != text(a, doc))


if story("\nBoth sign here.\n"):
    give_up("the control")
verdict(story(""))

"""An agent deletes the second sentence of a paragraph. Lee moves that paragraph by hand to the end of a text with blank lines.
The revert restores the sentence at the old place, as a paragraph that begins with a space, and reports nothing.
In the control another paragraph stays last."""

# open: fixes3-9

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
    gone = " It also pays all duty."
    doc = new(a, ADA, f"Seller ships goods.\n\nBuyer pays the tax.{gone}\n\nBoth keep records.\n{rest}")[0]
    run = edit(doc, BOT, text(a, doc).index(gone), len(gone))
    move_by_hand(doc, "Buyer pays the tax.", "records.", "\n\n")
    reply = ok(a, ADA, doc + "/reverts", {"run": run})
    print(repr(text(a, doc)), reply["kept"], reply["check"])
    return "tax." + gone not in text(a, doc)


if story("\nBoth sign here.\n"):
    give_up("the control")
verdict(story(""))

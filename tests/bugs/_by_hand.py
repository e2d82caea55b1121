"""Paragraphs that a lawyer moves by hand."""

from _cluster import cluster, text
from _peers import ok, token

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

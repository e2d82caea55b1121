"""A comment over two sentences is detached, or spreads over other clauses, when their move is taken back or one is moved and deleted.

A thread must stay on the longer piece, and is `detached` only while none of its words shows. Only moves that stand, and came after the
comment, are looked at. With `--control`, the comment is made before the move and the moved sentence stays.
"""

import sys

from _peers import new, ok, token, up, verdict

CONTROL = "--control" in sys.argv
TEXT = "1. Fees. Pay within 30 days. Interest accrues daily. Taxes are extra.\n\n2. Law. English law applies. London courts decide.\n"
peer = up()[0]
ann, bot = token("ann"), token("bot", "agent")


def move(doc, what, after):
    return ok(peer, bot, doc + "/edits", {"edits": [{"move": {"find": what}, "after": {"find": after}}]})["run"]


def is_astray(doc, words):
    thread = ok(peer, ann, doc + "/comments")["comments"][0]
    print(f"on {words!r}: detached {thread['detached']}, quote {thread['quote']!r}")
    return thread["detached"] or thread["quote"].strip() not in words


def after_a_revert(what, after, words):
    doc, _ = new(peer, ann, TEXT)
    if CONTROL:
        words = "Interest accrues daily. Taxes"
        ok(peer, ann, doc + "/comments", {"find": words, "text": "Agreed?"})
    run = move(doc, what, after)
    if not CONTROL:
        ok(peer, ann, doc + "/comments", {"find": words, "text": "Agreed?"})
    ok(peer, ann, doc + "/reverts", {"run": run})
    return is_astray(doc, words)


def after_a_deletion():
    doc, words = new(peer, ann, TEXT)[0], "Pay within 30 days. Interest"
    ok(peer, ann, doc + "/comments", {"find": words, "text": "Agreed?"})
    move(doc, "Interest accrues daily.", "English law applies.")
    if not CONTROL:
        ok(peer, ann, doc + "/edits", {"edits": [{"find": "Interest accrues daily.", "replace": ""}]})
    return is_astray(doc, words)


found = [
    after_a_revert("London courts decide.", "Pay within 30 days.", "courts decide. Interest accrues daily"),
    after_a_revert("Interest accrues daily.", "English law applies.", "accrues daily. London courts decide"),
    after_a_deletion(),
]
verdict(any(found))

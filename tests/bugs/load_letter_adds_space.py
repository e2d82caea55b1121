"""One author alone types a Latin letter after two Chinese or Thai ones, in front of a word, and a space that nobody
typed appears.
"""

from _engine import Doc, differs
from _peers import verdict


def play(keys):
    doc = Doc("See the Plan below.")
    doc.keys("ann", len("See the "), keys)
    return differs(f"typing {keys!r} key by key", doc.text(), f"See the {keys}Plan below.")


verdict(any([play("附件B"), play("แผนB")]))

"""A lawyer strikes the words that an agent added, so the clause reads as at first. The revert of the agent then takes
away the clause's `not`, since her selection held the older of two equal words."""

from _engine import Doc, differs
from _peers import need, verdict

TEXT = "1. Provider is not liable for indirect loss.\n\n2. Customer shall not assign this Agreement.\n"


def by_offset(doc, struck):
    doc.swap("lawyer", struck, "")


def by_quote(doc, struck):
    doc.post("lawyer", "/edits", {"base": doc.version(), "edits": [{"find": struck, "replace": ""}]})


def by_backspaces(doc, struck):
    at = doc.text().index(struck)
    for key in reversed(range(len(struck))):
        doc.edit("lawyer", at + key, 1, "")


def wrong(find, replace, struck, strike):
    doc = Doc(TEXT)
    run = doc.open("agent")
    doc.post("agent", "/edits", {"run": run, "base": doc.version(), "edits": [{"find": find, "replace": replace}]})
    strike(doc, struck)
    need(doc.text() == TEXT, "the lawyer's deletion gives the first text")
    doc.revert(run=run)
    return differs(f"she strikes {struck!r} {strike.__name__}", doc.text(), TEXT)


LIABLE = "is not liable", "is not responsible and not liable"
ASSIGN = "shall not assign", "shall not sublicense and shall not assign"
CASES = [
    (*LIABLE, "responsible and not "),
    (*LIABLE, "not responsible and "),
    (*ASSIGN, "sublicense and shall not "),
    (*ASSIGN, "shall not sublicense and "),
]
verdict(any(wrong(*case, strike) for case in CASES for strike in (by_offset, by_quote, by_backspaces)))

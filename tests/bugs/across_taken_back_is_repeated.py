"""A task repeats a change that a person took back, if only blanks parted it from the run's other changes.

With the argument `apart`, one unchanged word stands between them.
"""

import sys

from _cluster import ADA, servers
from _peers import call, need, new, ok, token, verdict

PEER, BOT, APART = servers()[0], token("bot", "agent"), "apart" in sys.argv


def is_repeated(text: str, rules: list[dict[str, object]]) -> bool:
    """The rules are applied in one run, which is taken back, and then in one call each."""
    doc = new(PEER, ADA, text)[0]
    run = ok(PEER, BOT, doc + "/edits", {"task": "t", "edits": rules})["run"]
    ok(PEER, ADA, doc + "/reverts", {"run": run, "reason": "Not agreed"})
    need(ok(PEER, ADA, doc)["text"] == text, "the revert")
    for rule in rules:
        call(PEER, BOT, doc + "/edits", {"task": "t", "edits": [rule]})
    now = ok(PEER, ADA, doc)["text"]
    print(repr(now))
    return now != text


same_call = is_repeated(
    "Terms:\n\n" + ("Cap TBD\n\n" if APART else "TBD\n\n") * 3, [{"find": "TBD", "replace": "None", "all": True}]
)
one_by_one = is_repeated(
    f"The Buyer {'then ' if APART else ''}may pay.\n",
    [{"find": "Buyer", "replace": "Purchaser"}, {"find": "may", "replace": "shall"}],
)
verdict(same_call or one_by_one)

"""An agent makes one edit. Lee then moves a clause to or from the end of the text. The agent's revert joins two clauses in one
line, as in `3. Both keep records. 4. Both sign here.`, or takes the blank line between them.

In the controls a clause 5 stays last.
"""

import re

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
TEXT = "1. Buyer pays in 30 days.\n\n2. Seller sends the goods.\n\n3. Both keep records.\n\n4. Both sign here."
a = cluster()[0]


def move(clause, side, other):
    return {"move": {"clause": clause}, side: {"clause": other}}


def is_joined(first, agents, lees):
    doc = new(a, ADA, first)[0]
    run = ok(a, BOT, doc + "/edits", {"edits": [agents]})["run"]
    ok(a, LEE, doc + "/edits", {"edits": [lees]})
    reply = ok(a, KIM, doc + "/reverts", {"run": run})
    print(repr(text(a, doc)), [it["kind"] for it in reply["kept"]], [it["why"] for it in reply["check"]])
    return bool(re.search(r"\.[ \n]?\d\. ", text(a, doc)))


CASES = [
    ({"find": "records.", "replace": "records.\n\nInterest applies."}, move("4", "after", "1")),
    (move("2", "after", "3"), move("2", "after", "4")),
]
if any(is_joined(TEXT + "\n\n5. English law applies.\n", *edits) for edits in CASES):
    give_up("the control")
verdict(sum(is_joined(TEXT + "\n", *edits) for edits in CASES) > 0)

"""An agent moves a clause, moves a neighbour, and repeats the first call as if it had timed out. The repeat is made anew: on the
clauses that have those numbers by now, or against a lawyer who has moved the clause since."""

import itertools
import re

from _user import Cases, Firm, Mcp

firm, cases = Firm(), Cases()
mcp = Mcp(firm.urls, firm.agent)
NAMES = ["Fees", "Law", "Term", "End", "Cap"]


def trial(first: dict[str, str], second: dict[str, str], renumber: bool, lawyers: object = None) -> None:
    doc = firm.new("".join(f"{n}. {name}. {name} is due.\n\n" for n, name in enumerate(NAMES, 1)))
    run = mcp.run(doc)
    for move in (first, second):
        mcp.tool("move_clause", doc, run=run, renumber=renumber, **move)
    if lawyers:
        firm.edit(doc, lawyers, who=firm.lawyer)
    before = firm.text(doc)
    reply = mcp.tool("move_clause", doc, run=run, renumber=renumber, **first)
    got = reply.get("repeated"), [re.findall(r"\d\. \w+", it) for it in (before, firm.text(doc))]
    cases.check(f"{first}, {second}, {lawyers}", got, reply.get("repeated") and firm.text(doc) == before)


# The numbers have passed to other clauses, wherever a third one goes.
for name, side, other in itertools.product(["Fees", "End"], ["before", "after"], ["Law", "Term", "Cap"]):
    trial({"clause": "2", "after": "3"}, {"clause": name, side: other}, True)

# The neighbour that goes is not the one that the call named. The last of these moves finds its clause in place.
TO_THE_TOP = {"move": {"clause": "Law"}, "before": {"clause": "Fees"}}
for first in [{"after": "Term"}, {"before": "Cap"}, {"after": "Fees"}]:
    for renumber, lawyers in itertools.product([False, True], [None, TO_THE_TOP]):
        second = {"clause": "End", "before": "Fees"}
        trial({"clause": "Law", **first}, second, renumber, lawyers)
cases.end()

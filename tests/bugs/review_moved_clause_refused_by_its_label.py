"""A revert by the clause that the redline names for a move is refused: "the run changed nothing in that clause"."""

from _peers import ok
from _user import Cases, Firm

TEXT = "".join(
    f"{n}. **Part {chr(64 + n)}**. Each party will keep term {n * 7} of this agreement, and will tell the other in writing of a breach.\n\n"
    for n in range(1, 12)
)
firm, cases = Firm(), Cases()
for what, after in [("5", "6"), ("3", "8"), ("10", "1")]:
    doc = firm.new(TEXT)
    run = firm.edit(doc, {"move": {"clause": what}, "after": {"clause": after}})["run"]
    ok(firm.peer, firm.agent, f"{doc}/runs/{run}/close", {})
    label = ok(firm.peer, firm.reviewer, f"{doc}/runs/{run}/passages")["passages"][0]["clause"]
    own = firm.revert(doc, run, clause=what, dry_run=True)[0]
    status, reply = firm.revert(doc, run, clause=label)
    said = (status, reply.get("error", {}).get("message"), f"by its own number: {own}")
    cases.check(f"{what} after {after}, labelled {label}", said, firm.text(doc) == TEXT)
cases.end()

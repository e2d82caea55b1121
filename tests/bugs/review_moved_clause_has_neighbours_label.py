"""A redline lists a clause that was moved out of order under the number of the clause before it."""

from _peers import ok
from _user import Cases, Firm

TEXT = "".join(
    f"{n}. **Part {chr(64 + n)}**. Each party will keep term {n * 7} of this agreement, and will tell the other in writing of a breach.\n\n"
    for n in range(1, 12)
)
firm, cases = Firm(), Cases()
doc = firm.new(TEXT)
run = firm.edit(doc, {"move": {"clause": "5"}, "after": {"clause": "6"}})["run"]
label = ok(firm.peer, firm.reviewer, f"{doc}/runs/{run}/passages")["passages"][0]["clause"]
cases.check("the move's clause", label, label == "5")
cases.end()

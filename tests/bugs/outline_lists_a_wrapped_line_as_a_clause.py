"""In hard-wrapped text, a line that happens to begin with an initial or with a sentence's `(b)` is listed as a clause.

In the control the same sentences are on one line.
"""

from _peers import give_up, ok, verdict
from _user import Firm, clause

firm = Firm()
SENTENCES = [
    "Send them by post to Mr.\nA. Smith at the address that he gives.",
    "The Buyer shall (a) pay the price in full;\n(b) collect the goods; and (c) insure them.",
]


def is_listed(sentence):
    doc = firm.new(f"1. Duties.\n{sentence}\n\n2. Term. One year.\n")
    clauses = ok(firm.peer, firm.lawyer, doc + "/outline")["clauses"]
    status = firm.attempt(doc, clause("1(b)", "(b) fetch the goods;\n"))[0]
    print(len(clauses), "clauses; a rewrite of 1(b) gets", status, repr(firm.text(doc)))
    return len(clauses) != 2


if any(is_listed(it.replace("\n", " ")) for it in SENTENCES):
    give_up("the control")
verdict(sum(map(is_listed, SENTENCES)) > 0)

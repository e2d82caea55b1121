"""In one run an agent moves a clause down and back, edits it, and moves it down and back again. The last move is taken for a
repeat of the second, so the clause stays down, although the run itself had undone that move.

`--control` leaves the edit out."""

import random
import re
import sys

from _user import Cases, Firm, Mcp, quote

firm, cases = Firm(), Cases()
doc = firm.new("1. Fees. Pay within 30 days of invoice.\n\n2. Law. English law applies.\n\n3. End. That is all.\n")
mcp = Mcp(firm.urls, firm.agent)
run = mcp.run(doc)
for is_first in (True, False):
    mcp.tool("move_clause", doc, run=run, clause="Fees", after="Law")
    reply = mcp.tool("move_clause", doc, run=run, clause="Fees", before="Law")
    if is_first and "--control" not in sys.argv:
        mcp.tool("edit", doc, run=run, edits=[quote("30 days", "60 working days")])
cases.check("`repeated`, and the text", (reply["repeated"], firm.text(doc)), firm.text(doc).startswith("1. Fees"))

# Whatever came before, a move leaves its clause where it says, and sending it again at once changes nothing.
for seed in range(4):
    chance, order = random.Random(seed), ["Fees", "Law", "Term", "End"]
    doc = firm.new("".join(f"{n}. {name}. {name} is due in {n}0 days.\n\n" for n, name in enumerate(order, 1)))
    run, steps = mcp.run(doc), []
    for step in range(30):
        name, other = chance.sample(order, 2) if step % 3 else chance.sample(["Fees", "Law"], 2)
        side = chance.choice(["before", "after"])
        if chance.random() < 0.3:
            who = chance.choice([None, firm.lawyer])
            edit = quote(f"{name} is due", f"{name} is due {step}")
            firm.edit(doc, edit, who=who) if who else mcp.tool("edit", doc, run=run, edits=[edit])
        order.remove(name)
        order.insert(order.index(other) + (side == "after"), name)
        steps.append((name, side, other))
        move = {"run": run, "clause": name, side: other, "renumber": seed % 2 == 1}
        for _ in range(chance.choice([1, 1, 2])):
            reply = mcp.tool("move_clause", doc, **move)
        if (got := re.findall(r"\d\. (\w+)\.", firm.text(doc))) != order:
            break
    cases.check(f"seed {seed}", got if got == order else (got, steps, reply), got == order)
cases.end()

"""An agent moves clause 2 to the end. Lee adds a sentence to clause 1, which the agent never touched, or to the moved clause.
After the agent's revert his sentence is in another clause, and the report is empty.

In the control the clause moves past clause 3 only.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
TEXT = "1. Buyer pays in 30 days.\n\n2. Seller sends the goods.\n\n3. Both keep records.\n\n4. Both sign here.\n"
ADDED = " It bears the cost."
a = cluster()[0]


def is_carried(after, words):
    doc = new(a, ADA, TEXT)[0]
    run = ok(a, BOT, doc + "/edits", {"edits": [{"move": {"clause": "2"}, "after": {"clause": after}}]})["run"]
    ok(a, LEE, doc + "/edits", {"edits": [{"find": words, "replace": words + ADDED}]})
    reply = ok(a, KIM, doc + "/reverts", {"run": run})
    print(repr(text(a, doc)), reply["kept"], reply["check"])
    return text(a, doc) != TEXT.replace(words, words + ADDED)


if is_carried("3", "30 days.") or is_carried("3", "the goods."):
    give_up("the control")
verdict(is_carried("4", "30 days.") | is_carried("4", "the goods."))

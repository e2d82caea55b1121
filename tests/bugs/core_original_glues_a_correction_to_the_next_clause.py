"""An agent adds a clause, and Lee corrects one word of it. Kim reverts the agent with `original`, or settles the place with
`restore`. Lee's word is not deleted, and its line end is: `penalty 2. Send it by post.` Clause 2 is no longer in the outline.

In the control the agent's sentence is added to the line above.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE = token("ada"), token("bot", "agent"), token("kim"), token("lee")
TEXT = "1. Pay in 30 days.\n\n2. Send it by post.\n"
CLAUSE = {"add_clause": {"text": "Late interest applies.", "after": "1"}}
a = cluster()[0]


def is_wrong(edit, settles=False):
    doc = new(a, ADA, TEXT)[0]
    run = ok(a, BOT, doc + "/edits", {"edits": [edit]})["run"]
    ok(a, LEE, doc + "/edits", {"edits": [{"find": "interest", "replace": "penalty"}]})
    if settles:
        ok(a, KIM, doc + "/reverts", {"run": run})
        read = ok(a, KIM, doc + "/places")
        body = {"action": "restore", "previewed": read["version"]}
        ok(a, KIM, f"{doc}/places/{read['places'][0]['id']}/settle", body)
    else:
        ok(a, KIM, doc + "/reverts", {"run": run, "contested": "original", "previewed": ok(a, KIM, doc)["version"]})
    print(repr(text(a, doc)), [it["number"] for it in ok(a, KIM, doc + "/outline")["clauses"]])
    return text(a, doc) != TEXT


if is_wrong({"find": "30 days.", "replace": "30 days. Late interest applies."}):
    give_up("the control")
verdict(is_wrong(CLAUSE) | is_wrong(CLAUSE, settles=True))

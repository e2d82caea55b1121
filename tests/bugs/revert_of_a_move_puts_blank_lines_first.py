"""An agent moves clause 1 to the end. Lee and then Sam add a paragraph before it. Lee's run is taken back, then the agent's, then
Sam's. The text now begins with two empty lines, although every run is taken back.

In the control a clause stays last.
"""

from _cluster import cluster, text
from _peers import give_up, new, ok, token, verdict

ADA, BOT, KIM, LEE, SAM = token("ada"), token("bot", "agent"), token("kim"), token("lee"), token("sam")
TEXT = "1. Buyer pays in 30 days.\n\n2. Seller sends the goods.\n\n3. Both keep records.\n"
a = cluster()[0]


def differs(first, choice):
    doc = new(a, ADA, first)[0]
    runs = [ok(a, BOT, doc + "/edits", {"edits": [{"move": {"clause": "1"}, "after": {"clause": "3"}}]})["run"]]
    for who, words in (LEE, "Tax is extra.\n\n"), (SAM, "Interest applies too.\n\n"):
        read = ok(a, who, doc)
        edit = {"at": read["text"].index("1."), "insert": words}
        runs.append(ok(a, who, doc + "/edits", {"base": read["version"], "edits": [edit]})["run"])
    for run in runs[1], runs[0], runs[2]:
        ok(a, KIM, doc + "/reverts", {"run": run, "contested": choice, "previewed": ok(a, KIM, doc)["version"]})
    print(choice, repr(text(a, doc)))
    return text(a, doc) != first


if differs(TEXT + "\n4. Both sign here.\n", "original"):
    give_up("the control")
verdict(differs(TEXT, "exact") | differs(TEXT, "original"))

"""An agent turns `one month` into `sixty business days`, and the other side's Word file makes that `ninety business
days`. Taking the agent back gives `one month ninety`. In the control a colleague makes the same change in Retract,
and the three words stay, as rule 3 says.
"""

from _cluster import cluster
from _peers import give_up, ok, token, verdict
from _word import altered, p, word_file

P, ADA, BOT = cluster(relayed=False)[0], token("ada"), token("bot", "agent")


def is_held(by_reply):
    doc = "/docs/" + ok(P, ADA, "/docs", {"title": "t", "docx": word_file(p("Pay within one month."))})["id"]
    run = ok(P, BOT, doc + "/edits", {"edits": [{"find": "one month", "replace": "sixty business days"}]})["run"]
    if by_reply:
        sent = ok(P, ADA, doc + "/exports", {"to": "Acme"})["docx"]
        ok(P, ADA, doc + "/imports", {"docx": altered(sent, ("sixty", "ninety")), "from": "Acme"})
    else:
        ok(P, ADA, doc + "/edits", {"edits": [{"find": "sixty", "replace": "ninety"}]})
    ok(P, ADA, doc + "/reverts", {"run": run})
    text = ok(P, ADA, doc)["text"]
    print(repr(text))
    return text == "Pay within ninety business days.\n"


is_held(False) or give_up("the control is wrong")
verdict(not is_held(True))

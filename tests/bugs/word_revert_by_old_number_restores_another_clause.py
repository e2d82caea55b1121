"""An agent deletes clause 1.1, `Not used.` Lee deletes 2.2, which has the same words. A revert of the agent's run by
clause `2.2`, which it never touched, gets 200 and restores 1.1. In the control 2.2 has other words."""

from _peers import ok, token, verdict
from _word import Doc, P, clause, control, word_file


def story(last):
    titles = "Fees", "not used.", "pay now.", "Law", "rules apply.", last, "End"
    doc, runs = Doc(word_file(*(clause(it, level=int(it[0].islower())) for it in titles))), []
    for who, words in (token("bot", "agent"), "not used."), (token("lee"), last):
        edit = {"at": doc.text().index(words), "delete": len(words) + 1}
        runs.append(ok(P, who, doc.path + "/edits", {"base": doc.get()["version"], "edits": [edit]})["run"])
    before, status = doc.text(), doc.attempt("/reverts", run=runs[0], clause="2.2")[0]
    print(status, repr(doc.view()))
    return doc.text() != before


control(not story("reserved."))
verdict(story("not used."))

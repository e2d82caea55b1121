"""An agent moves a clause and renumbers, the other side rejects that, and we take the agent back. A Markdown document then has a
paragraph that reads only "2". The control is a Word document."""

import sys

from _peers import ok, token, verdict
from _word import Doc, P, clause, control, settled, word_file

AGENT = token("drafter", "agent")
CLAUSES = (
    "Buyer pays within 30 days.",
    "Seller is not liable for lost profits.",
    "Either party may end this.",
    "The law is English.",
)


def is_right(trigger):
    typed = "\n\n".join(f"{n}. {it}" for n, it in enumerate(CLAUSES, 1)) + "\n"
    doc = Doc(text=typed) if trigger else Doc(word_file(*map(clause, CLAUSES)))
    doc.send()
    before, run = doc.view(), ok(P, AGENT, doc.path + "/runs", {"label": "Playbook"})["run"]
    edits = {"edits": [{"move": {"clause": "2"}, "after": {"clause": "3"}}], "renumber": True}
    ok(P, AGENT, doc.path + "/edits", {"run": run, "base": doc.get()["version"], **edits})
    ok(P, AGENT, f"{doc.path}/runs/{run}/close", {})
    doc.take(settled(doc.send(since="sent"), False))
    control(doc.view().split() == before.split(), "their rejection did not come in")
    marks = [it["why"] for it in doc.post("/reverts", run=run)["check"]]
    print("Markdown:" if trigger else "Word:", repr(doc.view()), marks)
    return doc.view().split() == before.split()


control(is_right(False))
verdict(not is_right("--control" not in sys.argv))

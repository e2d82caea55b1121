"""An agent replaces one word by four, and a lawyer turns the space before them into a hyphen. The revert leaves the
agent's first word, and does not bring the original back. In the control the hyphen is one word earlier.
"""

# open: known-16

from _engine import Doc, need
from _peers import verdict


def is_restored(word_before):
    doc = Doc("Pay the monthly fee.\n")
    run = doc.post("agent", "/edits", {"edits": [{"find": "fee", "replace": "penalty and all costs"}]})["run"]
    doc.swap("lee", " ", "", before=word_before)
    doc.swap("lee", "", "-", before=word_before)
    reply = doc.revert(run=run)
    print(repr(doc.text()), [(it["kind"], it["text"]) for it in reply["kept"]])
    return "fee" in doc.text()


need(is_restored("the"), "the control is wrong")
verdict(not is_restored("monthly"))

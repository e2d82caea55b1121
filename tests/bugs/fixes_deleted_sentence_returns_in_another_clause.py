"""An agent deletes a paragraph's second sentence. A lawyer cuts the first, pastes it into the middle of another clause, and
writes a new one in its place. The revert puts the deleted sentence into that other clause, and reports nothing.

In the control the paragraph has a third sentence.
"""

from _lines import Text, listed
from _peers import need, verdict

GONE, MOVED = " It also pays all duty.", "Buyer pays the tax."


def story(rest):
    doc = Text(f"Fees\n{MOVED}{GONE}{rest}\nDelivery\nSeller ships the goods. It bears the risk.\n")
    agent = doc.by_agent({"at": doc.text().index(GONE), "delete": len(GONE), "insert": ""})
    doc.swap("lawyer", MOVED, "")
    doc.swap("lawyer", "", " ", before="goods.")
    doc.swap("lawyer", "", MOVED, before="goods. ")
    doc.swap("lawyer", "", "Buyer pays the price.", before="Fees\n")
    report = listed(doc.revert(run=agent))
    print(repr(doc.text()), report)
    return GONE not in doc.text().split("\n")[1]


need(not story(" Payment is in cash."), "the control")
verdict(story(""))

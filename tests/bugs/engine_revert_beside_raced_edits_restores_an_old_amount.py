"""An agent adds `net` after an amount. One lawyer makes `10000` into `10500` while another spaces it, so all read `10 500 net`.
A later revert of the agent, which races nothing, puts `10 000` back and does not report it. In the control the lawyers take turns.
"""

from _engine import Doc, differs, need
from _peers import verdict


def is_wrong(races):
    doc = Doc("Pay EUR 10000 per month.\n")
    run = doc.edit("agent", 13, 0, " net")
    raised = doc.edit("lee", 10, 1, "5")
    doc.edit("bob", 10, 0, " ", base=(run if races else raised)["version"])
    need(doc.text() == "Pay EUR 10 500 net per month.\n", "both edits show")
    doc.revert(run=run["run"])
    print("kept places:", doc.get("/places")["places"])
    return differs("raced" if races else "control", doc.text(), "Pay EUR 10 500 per month.\n")


need(not is_wrong(False), "the control")
verdict(is_wrong(True))

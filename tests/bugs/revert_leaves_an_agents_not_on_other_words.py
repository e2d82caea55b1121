"""An agent adds `not transferable and `, and a lawyer strikes the older `not refundable, ` before it. The revert keeps
the agent's `not` as a twin of the struck one, so the fee becomes `not payable in advance`."""

from _engine import differs
from _lines import Text, listed
from _peers import need, verdict


def wrong(before, struck, added, after):
    doc = Text(before + struck + after)
    run = doc.by_agent({"at": len(before + struck), "delete": 0, "insert": added})
    doc.swap("lawyer", struck, "")
    report = listed(doc.revert(run=run))
    return differs(f"adds {added!r}, report {report}", doc.text(), before + after)


FEE, PAYABLE = ("The fee is ", "not refundable, "), "payable in advance.\n"
need(not wrong(*FEE, "never transferable and ", PAYABLE), "the control, with another first word")
found = [
    wrong(*FEE, "not transferable and ", PAYABLE),
    wrong("The Supplier shall ", "not subcontract and shall ", "not delay but ", "deliver the Goods.\n"),
]
verdict(any(found))

"""An agent deletes clauses that Word numbers. The redline gives them no name, so no revert by clause takes one alone."""

from _engine import differs
from _lines import Word, para
from _peers import verdict

LINES = [("Fees", 0), ("Pay monthly.", 1), ("Tax is extra.", 1), ("Pay in pounds.", 1), ("No audits.", 0), ("Law", 0)]
GONE = ["Tax is extra.\n", "No audits.\n"]


def is_wrong(index: int) -> bool:
    doc = Word("".join(para(*line) for line in LINES))
    first = doc.text()
    run = doc.by_agent(*({"at": first.index(it), "delete": len(it), "insert": ""} for it in reversed(GONE)))
    name = doc.get(f"/runs/{run}/passages")["passages"][index].get("clause")
    if differs("its name", name, GONE[index][:-2]):
        return True
    doc.revert(run=run, clause=name, previewed=doc.version())
    return differs(name, doc.text(), first.replace(GONE[1 - index], ""))


verdict(is_wrong(0) or is_wrong(1))

"""After a revert by clause, an agent that has not seen it goes on in the clause's next paragraph, and is not stopped."""

from _engine import tok
from _lines import Text
from _peers import call, need, verdict

TEXT = "1. Fees are due in 30 days of each bill.\n\nLate sums bear interest.\n\n2. Notices go by post.\n"


def goes_on(word: str) -> bool:
    doc = Text(TEXT)
    run = doc.open("agent")
    doc.swap("agent", "30", "60", run=run)
    base = doc.version()
    doc.revert(run=run, clause="1", previewed=base)
    edits = [{"at": TEXT.index(word), "delete": len(word), "insert": "claim"}]
    return call(doc.peer, tok("agent"), doc.path + "/edits", {"run": run, "base": base, "edits": edits})[0] != 409


need(not goes_on("bill"), "the control, on the same line")
verdict(goes_on("interest") or not goes_on("Notices") or not goes_on("2"))

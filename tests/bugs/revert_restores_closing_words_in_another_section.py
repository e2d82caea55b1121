"""An agent deletes the unnumbered paragraph that closes a section. A lawyer moves the sub-clause above it to another
section. The revert restores the paragraph in that other section, and reports nothing."""

from _engine import differs
from _lines import Text, listed
from _peers import need, verdict

MOVED, CLOSING = "2.2 Late sums bear interest.\n\n", "Nothing in this section applies to fraud.\n\n"
FIRST = "2.1 The Supplier is not liable for lost profit.\n\n"
FEES = "1. Fees\n\n1.1 Fees are due monthly.\n\n1.2 Tax is extra.\n\n"
TEXT = f"{FEES}2. Liability\n\n{FIRST}{MOVED}{CLOSING}3. Law\n\n3.1 English law applies.\n"


def wrong(moved):
    doc = Text(TEXT)
    run = doc.by_agent({"at": TEXT.index(CLOSING), "delete": len(CLOSING), "insert": ""})
    move = {"at": TEXT.index(moved), "len": len(moved), "to": TEXT.index("1.2")}
    doc.post("lawyer", "/edits", {"base": doc.version(), "edits": [{"move": move}]})
    want = doc.text().replace("3. Law", CLOSING + "3. Law")
    report = listed(doc.revert(run=run))
    return differs(f"report {report}", doc.text(), want) and not report


need(not wrong(FIRST), "the control, where she moves another sub-clause")
verdict(wrong(MOVED))

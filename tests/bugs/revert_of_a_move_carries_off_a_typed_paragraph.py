"""In Markdown an agent moves a paragraph. A lawyer presses Enter twice at its end and types her own. The revert carries
hers off to the first section, and drops the blank line that parts it from the next paragraph."""

from _engine import differs
from _lines import Text, listed
from _peers import need, verdict

MOVED, HERS = "Late sums bear interest.\n\n", "This section does not apply to fraud."
TEXT = f"# Liability\n\nLosses are capped.\n\nClaims expire.\n\n# Fees\n\n{MOVED}Tax is extra.\n"


def wrong(by_keys):
    doc = Text(TEXT)
    run = doc.by_agent({"move": {"at": TEXT.index(MOVED), "len": len(MOVED), "to": TEXT.index("Claims")}})
    end = doc.line(MOVED)[1]
    if by_keys:
        doc.keys("lawyer", end, "\n\n" + HERS)
    else:
        doc.edit("lawyer", end, 0, "\n\n" + HERS)
    report = listed(doc.revert(run=run))
    return differs(f"report {report}", doc.text(), TEXT.replace("Claims", HERS + "\n\nClaims"))


need(not wrong(False), "the control, where she pastes the same text")
verdict(wrong(True))

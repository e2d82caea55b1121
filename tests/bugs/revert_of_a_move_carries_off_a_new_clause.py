"""An agent moves a clause to another section. A lawyer presses Enter at its end and types a clause for that section.
The revert of the agent carries her clause off to the first section, and reports nothing."""

from _engine import differs
from _lines import Word, listed, para
from _peers import need, verdict

MOVED, HERS = "Late sums bear interest.", "This section does not apply to fraud."
FEES = ["Fees", "The Buyer pays within 30 days.", MOVED]
LIABILITY = ["Liability", "The Supplier is not liable for indirect loss.", "Claims expire after two years."]


def body(*sections):
    return "".join(para(words, min(n, 1)) for section in sections for n, words in enumerate(section))


def wrong(at_the_end):
    want = Word(body(FEES, [*LIABILITY[:2], HERS, LIABILITY[2]])).get("?view=numbered")["text"]
    doc = Word(body(FEES, LIABILITY))
    run = doc.by_agent({"move": {"clause": "1.2"}, "after": {"clause": "2.1"}})
    end = doc.line(MOVED)[1]
    if at_the_end:
        doc.keys("lawyer", end, "\n" + HERS)
    else:
        doc.edit("lawyer", end + 1, 0, HERS + "\n")
    report = listed(doc.revert(run=run))
    return differs(f"report {report}", doc.get("?view=numbered")["text"], want) and not report


need(not wrong(False), "the control, where she puts the same line in from the start of the next one")
verdict(wrong(True))

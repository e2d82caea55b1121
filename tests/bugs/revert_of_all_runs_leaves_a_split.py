"""An agent splits a paragraph. A lawyer deletes the second half's words, and then its empty line. With both runs taken
back, the agent's split still stands."""

from _engine import differs
from _lines import Text, listed
from _peers import need, verdict

HALF = "Tax is extra."
TEXT = f"Fees are due. {HALF}\n\nEnglish law applies.\n"


def wrong(keys):
    doc = Text(TEXT)
    run = doc.by_agent({"at": TEXT.index(HALF) - 1, "delete": 1, "insert": "\n\n"})
    hers, at = doc.open("lawyer"), doc.text().index(HALF)
    for count in [len(HALF), *keys]:
        doc.edit("lawyer", at, count, "", run=hers)
    reports = [listed(doc.revert(run=one)) for one in (run, hers)]
    return differs(f"reports {reports}", doc.text(), TEXT)


need(not wrong([]), "the control, where she leaves the empty line")
verdict(wrong([1, 1]))

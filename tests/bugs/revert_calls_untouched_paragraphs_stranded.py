"""A lawyer moves the words of an agent's paragraph, without its line end. The revert calls all that they passed `stranded`."""

from _lines import Text, listed
from _peers import need, verdict

FIRST, NEW, entries = "Fees are due.\nNotices go by post.\nLaw applies.\n", "Tax is extra.", []
for splices in [
    [(14, len(NEW), ""), (13, 1, ""), (33, 0, "\n"), (34, 0, NEW)],
    [(14, len(NEW), ""), (34, 0, "\n"), (35, 0, NEW), (13, 1, "")],
    [(14, len(NEW), ""), (13, 1, ""), (34, 0, NEW), (47, 0, "\n")],
]:
    doc = Text(FIRST)
    run = doc.by_agent({"at": 14, "delete": 0, "insert": NEW + "\n"})
    for splice in splices:
        doc.edit("lawyer", *splice)
    entries += listed(doc.revert(run=run))
    need(doc.text() == FIRST, "the text is as before")
print(entries)
verdict(any("Notices" in words for _, words in entries))

"""An agent moves two sentences to other paragraphs, and so undoes a colleague's saved deletion of one of them.

The agent sends the whole text at its base. With `--control` it moves nothing, and only rewords another sentence.
"""

import sys

from _peers import end, ok, token
from _word import Doc, P, clause, word_file

A = "Notices must be in writing. Taxes are charged in addition. Interest accrues at 4 percent a year."
RECORDS, RISK = "Each party keeps its own records.", "Seller bears the risk until delivery."
C = "Buyer pays within 30 days of receipt. No waiver is implied by delay. The fee is fixed for the term."
COURTS = "Disputes go to the courts of London."
old = [A, f"{RECORDS} {RISK}", C, COURTS]
new = [A.replace("4", "5"), *old[1:]] if "--control" in sys.argv else [A, RECORDS, f"{COURTS} {C}", RISK]
doc = Doc(word_file(*map(clause, old)))
base = doc.get()["version"]
doc.replace(RISK, "")
bot = token("bot", "agent")
ok(P, bot, doc.path + "/edits", {"base": base, "label": "Reorder", "edits": [{"text": "\n".join(new) + "\n"}]})
end(f"the deleted sentence is back: {doc.text()!r}" if RISK in doc.text() else "")

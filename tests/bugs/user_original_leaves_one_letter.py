"""The choice `original` restores one letter of the word beside the run's deletion, if a lawyer's edit deleted in two
places: "late finterest".
"""

import re

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
words = lambda text: set(re.findall(r"\w+", text))
TEXT = "Pay late fees, interest and costs.\n"
for name, edit in [
    ("control", quote("fees, interest", "interest")),
    ("two deletions in one edit", quote("fees, interest and costs", "interest")),
]:
    doc = firm.new(TEXT)
    run = firm.edit(doc, quote("late fees", "fees"))["run"]
    firm.edit(doc, edit, who=firm.lawyer)
    status, _ = firm.revert(doc, run, contested="original")
    now = firm.text(doc)
    cases.check(name, now, status == 200 and "late" in words(now) and words(now) <= words(TEXT))
cases.end()

"""A revert joins two corrected values that a sign such as + | & # or @ parted: 60+10 becomes 6010, though every edit
saw the one before.
"""

import re

from _user import Cases, Firm, quote

firm, cases = Firm(), Cases()
for name, added, typed in [
    ("control", " Notice is 30/15 days.", [("is ", 1, "6"), ("/1", 1, "0")]),
    ("a sum", " Notice is 30+15 days.", [("is ", 1, "6"), ("+1", 1, "0")]),
    ("a table row", "\n|Setup|500|30|", [("Setup|", 1, "6"), ("600|", 1, "9")]),
]:
    doc = firm.new("Pay now.\n")
    run = firm.edit(doc, quote("now.", "now." + added))["run"]
    for keys in typed:
        firm.type(doc, *keys)
    before = firm.text(doc)
    status, _ = firm.revert(doc, run)
    now = firm.text(doc)
    cases.check(
        name,
        (before, now),
        status == 200 and now != before and set(re.findall(r"\w+", now)) <= set(re.findall(r"\w+", before)),
    )
cases.end()

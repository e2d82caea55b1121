"""Enter writes the line just typed again, so a colleague's correction in it that is still on its way is undone and
lands in the next line.
"""

from _engine import Doc, differs
from _peers import verdict

doc = Doc("Buyer pays. Seller delivers.\nTerm is a year.\n")
doc.swap("agent", "Buyer pays. ", "")
LINE = "Notice takes 30 days."
typed = doc.keys("ann", 0, LINE)["version"]
doc.swap("bob", "30", "45")
doc.edit("ann", len(LINE), 0, "\n", base=typed)  # Ann has not seen Bob's edit yet.
bad = differs(
    "Bob changes 30 to 45 as Ann presses Enter",
    doc.text(),
    "Notice takes 45 days.\nSeller delivers.\nTerm is a year.\n",
)
print("  marks", doc.marks())
verdict(bad)

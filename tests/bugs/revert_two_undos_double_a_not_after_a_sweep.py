"""An old draft and a later edit of the same words are both reverted. Undoing both, the draft's first, shows both wordings."""

# open: old-undo

from _old_draft import first_line, lee, old_draft, revert, undo, write
from _peers import verdict

wrong = False
for line, old, draft, later in [
    ("The Supplier is liable.", "is liable", "is not liable", "is not liable"),
    ("The cap is $500,000 a year.", "$500,000", "$750,000", "$600,000"),
]:
    doc, drafts_revert = old_draft(line, old, draft)
    lees_revert = revert(doc, write(lee, doc, old, later))
    undo(doc, drafts_revert)
    undo(doc, lees_revert)
    wrong |= first_line(doc) != line.replace(old, later)
verdict(wrong)

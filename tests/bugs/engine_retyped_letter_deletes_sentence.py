"""After `original` brings back a sentence that a lawyer cut, that lawyer's backspace and retyped letter delete the
whole sentence.
"""

from _engine import Doc, differs, need
from _peers import verdict

TEXT = "Buyer shall pay fees within 30 days. Tax is extra, and Seller lists it on each invoice.\n"
doc = Doc(TEXT)
agent = doc.swap("agent", "shall", "may")
doc.swap("ann", "Buyer may pay fees within 30 days. ", "")
doc.revert(run=agent["run"], contested="original")
need(doc.text() == TEXT, "`original` did not bring the sentence back")
at = TEXT.index("fees") + 3
doc.edit("ann", at, 1, "")
doc.edit("ann", at, 0, "s")
verdict(differs("backspace over the s of `fees`, and type it again", doc.text(), TEXT))

"""A clause is added after the last one, which is struck through and follows a heading. Its words get the heading's bold 24 points.

In the control the clause before it is not struck, or some words are plain.
"""

# open: fixes2-8

from _peers import verdict
from _word import BODY, Doc, clause, control, p, parts, r, word_file

LARGE = '<w:sz w:val="48"/>'


def is_large(look, *above):
    doc = Doc(word_file(*above, p(r("Terms", "<w:b/>" + LARGE)), clause(r("Buyer may audit.", look))))
    doc.edit({"add_clause": {"text": "Seller reports yearly.", "after": "1"}})
    own = next(it for it in parts(doc.export()["docx"])[BODY].split("<w:p>") if "Seller" in it)
    print(own[own.index("</w:pPr>") :])
    return LARGE in own


control(not is_large("") and not is_large("<w:strike/>", p("Read on.")))
verdict(is_large("<w:strike/>"))

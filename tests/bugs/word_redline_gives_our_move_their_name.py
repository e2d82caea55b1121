"""We move a clause in which their change is open. The redline says that their author deleted the whole clause. So whoever
keeps their own changes and rejects ours loses the clause. In the control we move a clause that they have not changed."""

import xml.etree.ElementTree as ET

from _peers import verdict
from _word import BODY, Doc, W, altered, clause, control, deleted, inserted, p, parts, r, word_file

PAY = "The Buyer pays in 30 days."


def struck_by_bob(moved):
    doc = Doc(
        word_file(*map(clause, ("English law governs.", PAY, "The cap is low.", "Notices are written.")), p("End."))
    )
    doc.take(altered(doc.send(), (r(PAY), r("The Buyer pays in ") + deleted("30") + inserted("60") + r(" days."))))
    doc.edit({"move": {"clause": moved}, "before": {"clause": "1"}})
    body = ET.fromstring(parts(doc.send(since="received"))[BODY])
    struck = "".join("".join(it.itertext()) for it in body.iter(W + "del") if it.get(W + "author") == "Bob")
    print(f"we move clause {moved}; Bob is said to have deleted {struck!r}")
    return struck


control(struck_by_bob("3") == "30")
verdict(struck_by_bob("2") not in ("30", ""))

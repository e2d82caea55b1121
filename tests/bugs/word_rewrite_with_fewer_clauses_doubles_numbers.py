"""A view is sent back without half or more of its numbered clauses. Every clause that stays gets its automatic number typed into
it, as in `1. 1. Fees`."""

from _peers import verdict
from _word import Doc, clause, control, p, word_file

WORDS = ["Fees are due.", "Tax is extra.", "The cap holds.", "Notice is written.", "Audits are yearly.", "Law applies."]


def wrong(view, kept):
    doc = Doc(word_file(p("Terms"), *map(clause, WORDS), p("Signed.")))
    read = doc.get("?view=" + view)
    end = "\n\n" if view == "markdown" else "\n"
    text = end.join(it for it in read["text"].split(end) if it[3:] not in WORDS[kept:])
    doc.edit({"text": text}, base=read["version"])
    print(view, repr(doc.view()))
    return doc.text().splitlines() != ["Terms", *WORDS[:kept], "Signed."]


control(not wrong("numbered", 4) and not wrong("markdown", 4))
verdict(any(wrong(view, kept) for view in ("numbered", "markdown") for kept in (3, 1)))

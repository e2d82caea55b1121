"""A new comment in a returned file is dropped unsaid, if it has no date and the same words as any comment of the document,
even an internal one on another clause that was never sent.
"""

from _peers import verdict
from _word import Doc, control, p, word_file

FEES, CAP = "Pay within 30 days.", "The cap is $100."
MARKED = p(
    '<w:commentRangeStart w:id="1"/>', CAP, '<w:commentRangeEnd w:id="1"/><w:r><w:commentReference w:id="1"/></w:r>'
)
THEIRS = word_file(p(FEES), MARKED, comments=f'<w:comment w:id="1" w:author="Zed">{p("Not agreed.")}</w:comment>')


def drops_theirs(own, shared=False):
    doc = Doc(word_file(p(FEES), p(CAP)))
    doc.post("/comments", find="30 days", text=own, shared=shared)
    doc.send()
    doc.take(THEIRS, base="sent")
    threads = [(it.get("outside"), it["quote"], it["text"]) for it in doc.get("/comments")["comments"]]
    print(threads)
    return ("Zed", CAP, "Not agreed.") not in threads


control(not drops_theirs("Too short."))
verdict(any([drops_theirs("Not agreed."), drops_theirs("Not agreed.", shared=True)]))

"""A struck passage has a raised `®`, for which a view shows no signs. The view is sent back with a word of another clause changed.
The `®` is no longer raised. If no other words are struck, the edit is refused instead.

In the control the `®` is not raised.
"""

from _peers import verdict
from _word import BODY, Doc, clause, control, parts, r, word_file

STRUCK, RAISED = "<w:strike/>", '<w:vertAlign w:val="superscript"/>'


def is_wrong(look, beside):
    doc = Doc(word_file(clause("Use ", r("Acme", beside), r("®", STRUCK + look), " goods."), clause("Sign here.")))
    read = doc.get("?view=numbered")
    status, _ = doc.attempt("/edits", edits=[{"text": read["text"].replace("here", "below")}], base=read["version"])
    is_raised = "superscript" in parts(doc.export()["docx"])[BODY]
    print(status, repr(doc.view()), "raised:", is_raised)
    return status != 200 or is_raised != bool(look)


control(not is_wrong("", STRUCK) and not is_wrong("", ""))
verdict(is_wrong(RAISED, STRUCK) | is_wrong(RAISED, ""))

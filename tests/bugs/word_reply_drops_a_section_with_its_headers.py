"""The other side deletes the last paragraph of a section and keeps the section's break. The import deletes the break, so the next
export has no header or footer on any page. In the control they delete the paragraph before."""

from _peers import verdict
from _word import BODY, THEIRS, Doc, altered, control, deleted, p, parts, r, section, settled, told, word_file

GONE = f"<w:rPr><w:del {THEIRS}/></w:rPr>"
FIRST, SECOND, LAST = "Rent is due monthly.", "Repairs are yours.", "No pets."


def is_kept(*swaps):
    body = p(FIRST), p(SECOND), p(LAST, props=section("header1", "footer1")), p("Schedule."), section()
    doc = Doc(word_file(*body, header1=p("Subject to contract"), footer1=p("Confidential")))
    theirs = altered(doc.send(), *swaps)
    control("headerReference" in parts(settled(theirs, True))[BODY], "their file lost its header")
    answer, ours = told(doc.take(theirs)), parts(doc.export()["docx"])[BODY]
    print(answer, "sections:", ours.count("<w:sectPr"), "headers and footers:", ours.count("erReference"))
    return ours.count("erReference") == 2


control(is_kept((p(SECOND), p(deleted(SECOND), props=GONE))))
verdict(not is_kept((p(SECOND), p(SECOND, props=GONE)), (r(LAST), deleted(LAST))))

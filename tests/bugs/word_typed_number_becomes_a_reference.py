"""A number in a replacement is taken for the cross-reference that it replaced, so `2 days` later turns into `3 days`."""

from _peers import verdict
from _word import Doc, bookmark, clause, control, field, lines, p, word_file

FILE = word_file(
    clause("Fees"),
    clause(bookmark("_Ref1", "Notices")),
    clause("Claims. Give notice as Section ", field(r"REF _Ref1 \r \h", "2"), " demands."),
    p("Signed"),
)


def stays(new):
    doc = Doc(FILE)
    doc.replace("Give notice as Section 2 demands.", new)
    control(new in doc.view(), "the replacement does not show")
    added = doc.edit({"add_clause": {"text": "Audit", "after": "1"}})
    out = doc.export()
    print(lines(out["docx"])[3], added.get("warnings"), out["warnings"])
    return new in lines(out["docx"])[3]


control(stays("Give notice within 5 days."))
got = [stays("Give notice within 2 days."), stays("Article 2 of the GDPR governs any notice.")]
verdict(not all(got))

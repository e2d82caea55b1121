"""A cross-reference cites footnote 2. A move makes that footnote 1. The reference still says 2, in the view and the export, with no
warning. In the control the reference cites the clause."""

from _peers import verdict
from _word import Doc, clause, control, field, lines, note, notes, word_file


def follows(code):
    cited = clause("Fees are due.", '<w:bookmarkStart w:id="1" w:name="_Ref1"/>', note(2), '<w:bookmarkEnd w:id="1"/>')
    body = clause("Term is a year.", note(1)), cited, clause("See number ", field(code, "2"), ".")
    doc = Doc(word_file(*body, footnotes=notes("On the term.", "On the fees.")))
    doc.edit({"move": {"clause": "2"}, "before": {"clause": "1"}})
    export = doc.export()
    print(code, repr(doc.view()), export["warnings"])
    return "See number 1." in lines(export["docx"]) or bool(export["warnings"])


control(follows(r"REF _Ref1 \r \h"))
verdict(not follows(r"NOTEREF _Ref1 \h"))

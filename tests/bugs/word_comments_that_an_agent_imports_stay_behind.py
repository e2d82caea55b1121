"""An agent imports the other side's first file with `from`. Its comments are internal, so a lawyer's export to that side leaves
them out, and her shared answer too, with no warning. In the control a person imports it."""

from _peers import call, ok, token, verdict
from _word import ADA, THEIRS, P, control, holders, p, word_file

MARKS = (
    '<w:commentRangeStart w:id="900"/>',
    '<w:commentRangeEnd w:id="900"/><w:r><w:commentReference w:id="900"/></w:r>',
)
FILE = word_file(
    p("Pay in ", MARKS[0], "30 days", MARKS[1], "."), comments=f"<w:comment {THEIRS}>{p('Too short?')}</w:comment>"
)


def goes_out(importer):
    status, made = call(P, importer, "/docs", {"title": "t", "docx": FILE, "from": "Acme"})
    if status == 403:
        return True
    doc = "/docs/" + made["id"]
    thread = ok(P, ADA, doc + "/comments")["comments"][0]
    status, _ = call(P, ADA, f"{doc}/comments/{thread['comment']}/replies", {"text": "It is usual.", "shared": True})
    export = ok(P, ADA, doc + "/exports", {"to": "Acme", "since": "received"})
    found = [bool(holders(export["docx"], it)) for it in ("Too short?", "It is usual.")]
    print(
        "shared:",
        thread["shared"],
        "reply:",
        status,
        "in the file:",
        found,
        "warnings:",
        made["warnings"],
        export["warnings"],
    )
    return all(found) or bool(export["warnings"] or made["warnings"])


control(goes_out(ADA))
verdict(not goes_out(token("intake", "agent")))

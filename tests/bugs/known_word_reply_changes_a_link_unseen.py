"""A lawyer retypes the words of a link and sends the file. The other side points that link to another address. The import reports
nothing. In the control the link's words were left alone.
"""

from _peers import verdict
from _word import Doc, altered, control, p, r, told, word_file

OURS, THEIRS = "https://example.com/terms-2026", "https://example.com/other-terms"
BODY = p("The ", f'<w:hyperlink r:id="link0">{r("Standard Terms")}</w:hyperlink>', " apply.")


def is_reported(retypes):
    doc = Doc(word_file(BODY, links=[OURS]))
    if retypes:
        doc.replace("Standard Terms", "Online Conditions")
    answer = told(doc.take(altered(doc.send(), (OURS, THEIRS))))
    print(f"retyped: {retypes}, {answer}")
    return THEIRS in str(answer["not_applied"])


control(is_reported(False))
verdict(not is_reported(True))

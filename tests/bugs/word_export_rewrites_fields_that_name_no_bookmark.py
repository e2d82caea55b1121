"""An export with `to` takes other words of a field's code for bookmarks: its kind, the results of an `IF`, a comparison, cells.
A field whose kind it so mistakes also takes its path out with no `confirm`. The control is a copy without `to`."""

import html
import re

from _peers import verdict
from _word import BODY, Doc, bookmark, control, field, p, parts, word_file

# Each code, and what of it must stay.
CODES = {
    'IF 1 = 1 shall "need not"': "shall",
    'IF Cap>5 "shall" "may"': ">5",
    r'TA \l "Smith v. Jones" \c 1': "TA",
    "=SUM(R1C1:R2C1)": "R1C1:R2C1",
    r'INCLUDEPICTURE \d "C:\\Zenith\\logo.png"': "INCLUDEPICTURE",
}


def is_kept(code, **body):
    sent = Doc(word_file(p(bookmark("Cap", "9")), p("Seller ", field(code, "shall")))).export(**body)["docx"]
    print(out := html.unescape(re.search(r"instrText[^>]*>([^<]+)", parts(sent)[BODY])[1]))
    return CODES[code] in out


def status(code):
    return Doc(word_file(p("See ", field(code, "this")))).attempt("/exports", to="Acme")[0]


# Release e710879b knows no `confirm`.
party = {"to": "Acme"} | ({"confirm": True} if status('IF 1 = 1 "a" "b"') == 409 else {})
control(all(is_kept(code) for code in CODES))
print("a path without confirm:", status(list(CODES)[-1]))
verdict([code for code in CODES if not is_kept(code, **party)])
